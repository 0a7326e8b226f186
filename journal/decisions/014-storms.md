# 014. Storms

## The problem

Load comes in steps, and the clients who make a storm are not polite: they resend at once, and they poll.
Every queue already had a limit, so memory was safe. `kedge-lab scenario storm` and `floods` showed that
processor time was not. [journal/runs/overload.md](../runs/overload.md#a-storm) describes both.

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

## Measured again

At `4755fd9` a storm finished 66% of a capacity of 26,220, on a shared machine. Earlier builds had 94%, 110% and 70%, of 17,909, 17,909 and 31,726.
We measured again on quiet machines, with slower processors. [journal/runs/overload.md](../runs/overload.md#a-storm) has the final runs.
The unchanged code met the target whenever the ramp found less than 20,000, and missed it at 21,669, the most that one found.

Each thread's time during the storm, from `/proc/PID/task/*/schedstat`, showed all six cores busy: signatures 2.7, provers 1.5, the members'
network threads 1.0, and the rest 0.8. Two things in that move no money:

- **Polls** took a third of a core or more, from five members that did not know of the storm.
- **Too many proofs.** Slow provers were still given a block every half second, until all four were at work and slowed each other.

Each figure below is one run of `kedge-lab scenario storm --rate 21669` on a throwaway prototype. All rows but the first have the change of the second,
which the first undoes with `gateway.read_percent=200`.

| | final, % of capacity | polite admitted, % | rude |
|---|---|---|---|
| reads keep their share | 63 | 14 | 31 |
| **reads give way** | 75; 72; 74 | 28; 26; 25 | 31; 32; 32 |
| the checker rests 2 or 6 times as long as it waited for a processor | 63; 59 | 20; 12 | 25; 24 |
| a token's orders are shed after 0.2 s, not 1 s | 60 | 16 | 22 |
| both, resting 3 times as long | 41 | 9 | 17 |
| `gateway.orders=8192`; and resting too | 67; 57 | 17; 10 | 33; 23 |
| `limits.pending_orders=2048` | 67 | 16 | 34 |
| provers count as starved at 1.4 times their cost, not twice | 71 | 15 | 33 |
| refusals cost twice as much | 71 | 27 | 34 |
| no seal while two prove and one is late | 71; 73 | 28; 32 | 35; 37 |
| **after a slow proof, blocks are half its time apart** | 79; 98 | 25; 27 | 41; 42 |
| the last two together, at 0.7 of its time | 95; 95 | 36; 58 | 45; 40 |
| and the checker rests; or refusals cost twice; or no rule for starved provers | 68; 84; 77 | 36; 21; 23 | 26; 33; 39 |

We kept the two in bold.

**Reads give way** (`gateway/strain.rs`). Every member checks every signature, so each can tell for itself when those checks wait for a processor.
Past a tenth of the time, reads cost eight times as much. Polls answered fell from 270,000 to 42,000. The price is that such a member serves 480
small reads a second, to all tokens in turn, whatever it is that crowds its machine.

**Heavy blocks come half as often while proofs are slow** (`shard/leader/turns.rs`). The prototype acted on one proof that took 1.3 times its
cost, which would have made an ordinary peak wait half a second for one bad machine. The rule wants two in a row at 1.4, a block of
`limits.starved_orders`, and room for twice that block. It acts later and less, and gave 65 to 81% where the prototype gave 79 to 98. We did not
find out how much of that is chance. `peak`'s credit p99, in the calm runs of `flooded-merchant`, was 1,547 to 1,552 ms before both changes and 1,547 to 1,551 after.

Still wrong:

- **In smaller storms the final rate gained nothing:** 83 to 91%, against 88 to 93% before.
- **Polite clients wait 8 s to be final,** half of it to be acknowledged, and can still get a smaller share than the rude.
- **Admission comes in bursts.** We think that shedding a full gateway leaves every stream a second of refusals to pay for, unread.

## Wrong guesses

- That a storm would cost a leader its term. None did, before these changes or after.
- That slowing the checker would keep the turns and so help the polite. It freed the provers, left a third of a core idle, and helped nobody.
- That only the leader can know when reads should give way.
- That a short queue favours the polite. At 12,232 a second, `limits.pending_orders=2048` gave them 68% against 48%. At 21,669 it did not repeat.
