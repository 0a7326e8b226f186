# 014. Storms

## The problem

Load comes in steps, and the clients who make a storm are not polite: they resend at once, and they poll.
Every queue already had a limit, so memory was safe. `kedge-lab scenario storm` and `floods` showed that
processor time was not. [docs/overload.md](../docs/overload.md#a-storm) describes both.

All figures are single runs of a one-shard ledger on six cores of a machine that was busy with other work.
The load average, of 32 cores, is beside each. Trust the large differences and the CPU times, not the waits.

## A storm starved the provers

Provers have the lowest priority, so that they never delay an acknowledgement. In a storm the shard therefore
acknowledged everything and proved nothing. No limit stopped it in time: a block may be 10 s late, so that
a failover refuses nobody.

`kedge-lab scenario storm --rate 10000`:

| | load | final a second | memory | final p99, 10 s after |
|---|---|---|---|---|
| before any change on this page | 57 | 1,009 | 641 MB | 4.1 s |
| `--set limits.starved_orders=1000000`, which turns the new rule off | 56 | 755 | 684 MB | still refusing |
| the new rule | 67 | 9,081 | 423 MB | 2.4 s |

The rule: when two provers at once have taken twice what their proofs cost, and at least a second more, the
open block takes no more than 8,192 orders. One late prover does not count, so a death or a bad machine
refuses nobody.

Its first form refused every order. With provers starved by other work (load 224), it also refused before the
storm and long after it, and it failed a simulated scenario of slow provers. Hence the 8,192.

Weighed and not built: lowering `limits.unanchored_ms`, which would refuse payments in every failover of
the main shard; and a higher priority for provers, which would put the cost on every acknowledgement.

## One token could take the node

`kedge-lab scenario floods --rate 4000`, with the gateway as it was (load 49) and as it is (load 80). With no
flood the ledger used one core besides proofs.

| flood | cores, before | after | others' p99 to acknowledged, before | after |
|---|---|---|---|---|
| bad signatures | 1.7 | 1.0 | 2,726 ms | 69 ms |
| far-ahead nonces | 2.4 | 1.1 | 5,907 ms, and 36% refused | 51 ms |
| statuses | 5.7 | 2.6 | 243 ms | 229 ms |
| dear reads | 6.0 | 2.8 | 369 ms | 33 ms |

The gateway was fair to streams, and a token can open hundreds. It also refused at once, and a refusal costs
nearly what an answer does: it refused 680,000 far-ahead nonces a second. These changes were measured
together, not one by one:

- **Rooms.** A token gets no more once it holds three times what is free. That needs no count of tokens.
- **The checker** takes tokens in turn, and suspicion falls on the token instead of the stream. For 20 ms after
  the shard has refused an order, it refuses without checking.
- **Reads and refusals are paid for in time.** Each has a quarter of a processor, and tokens take turns at it.
  A caller that is over its share is kept waiting, which costs nothing, and its stream is not read.
- **Questions for the disk** get a quarter of a processor while the log is growing. We first meant to give
  them a low priority, but provers have the lowest already, and would have shared with them equally.

Not built: bisecting a failed batch, which is dearer than checking singly when all are bad, and little needed
once a forger is checked apart. Nor is the room for early nonces divided among tokens, whom the shard does not
know. Instead each such refusal is paid for, which holds one token to about 2,000 of the 8,192 places once its
first burst is spent.

## What was still wrong

[011](011-backpressure.md#at-full-size) takes the first three further, on a quiet machine.

- **A refusing shard favours the rude.** Polite clients wait as they are told, and had 39% admitted in the
  larger storm, against 54%. The rule is on or off; one that slowed the checker instead would keep the turns.
- **Reads still slow proofs** where members share cores, to a final p99 of 3.5 s. The cost of a call is
  reckoned at 50 µs, and was about 70.
- **A member serves 5,000 small reads a second,** even with processors to spare, unless
  `gateway.read_percent` is raised.
- **A token with more than 12,288 calls waiting** has the rest refused at once, unpaced. So are calls with no
  good token, and those to `Describe` and to health. Only a limit on connections by address would stop that.

## A wrong guess

We expected a storm to cost a leader its term. None did, before these changes or after.
