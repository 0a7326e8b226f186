# 032. Packets and laggards

At 64 shards, leaders' machines were full and the credit p99 was 1,736 ms ([026](026-from-four-shards-to-sixty-four.md)). We believed
that packets filled them, and had not looked.

## What a packet costs

On four shards of two-core virtual machines at 3,125 payments a second each, a leader's machine spent 57 to 71% of a core in the
network's tunnel and the kernel, and 32 to 44% in Kedge. Nearly nine packets in ten were the log's. Half of those were TCP's bare
acknowledgements, because a link carries one direction, so nothing ever comes back to carry them.

Each line is one run of 20 s, on the same machines. Segments are those that reach a leader's machine, the tunnel's own included.

| rounds at least | | segments a second | a proof takes, median | acknowledgement p99 | credit p99 |
|--:|---|--:|--:|--:|--:|
| 1 ms | as it was, c797282 | 13,900-14,200 | 1,034 | 11.8 | 1,625 |
| 2 ms | as it was | 13,500-14,000 | 1,029 | 11.8 | 1,617 |
| 1 ms | each waits for the last to commit | 10,000-13,300 | 1,030 | 13.8 | 1,622 |
| 2 ms | the same | 10,800-13,300 | 1,030 | 13.6 | 1,620 |
| 1 ms | and every second packet is acknowledged | 9,200-10,900 | 1,027 | 11.9 | 1,613 |
| **2 ms** | **the same** | 8,700-10,900 | 1,024 | 13.3 | 1,614 |
| 3 ms | the same | 8,100-8,600 | 1,018 | 13.6 | 1,602 |

- **Rounds that wait for each other** (`shard/leader/rounds.rs`) help only the leader that is in trouble: the lowest count in
  each line is the slowest machine's. That is what we wanted. It costs a sound committee up to 2 ms at p99.
- **Wrong guess:** that rounds of 2 ms would halve the packets. The one client already gathered its orders for 2 ms, and set the pace.
  We made 2 ms the default anyway, for leaders with many clients.
- Credits and settlements now ride in the orders' round, a client's watches gather for 50 ms, and a pull is held for 600 ms, since one held
  for exactly a block interval came back empty half of the time. These matter only with many shards, and were not timed apart.

Two more were worked out and not built. Sending each round at once to only two followers saves as many packets as rounds of 3 ms do,
and gives up the spare that hides a slow one. One connection for both directions would save a third of what is left, but a closed
link is how a member learns of a death, and that is no place to save 9% of a core.

At 64 shards the median leader then had 89% of a core idle, and the busiest 60%.

## Shards in step

The reports of the first full run showed 1.9986 blocks a second. So shards that begin together drift by a third of a millisecond a block,
and 128 proofs reach the verifiers in the same moment for as long as the load lasts. We first stretched each shard's first 32 blocks
(5ee3a28), which takes 16 s to work. Holding its first block does it at once ([031](031-sharing-one-machine.md)).

## The bottleneck moved to the verifiers

With leaders relieved, the full target was *worse* than before. These are trials at 200,000 a second, in order, on 350 machines:

| | rounds | seconds | a proof takes, p50 | verdicts take, p50 and p90 | credit p99 |
|---|--:|--:|--:|--:|--:|
| c7ce68f | 2 ms | 25 and 11 | 1,060 | 59; 108 | 1,819 and 1,776 |
| c7ce68f, restarted | 6 ms | 14 | 1,052 | 67; 165 | 1,907 |
| 353a048, restarted | 4 ms | 25 | 1,066 | 56; 104 | 1,804 |
| 353a048, afterwards | 4 ms | 300 | 1,057 | 51; 58 at p75 | 1,713 |

The last line's stages also count the four one-minute runs that followed. The second and third trials were checked as one, against the audits around both.

**Wrong guess:** that fewer packets would again be the cure. With rounds of 6 ms it got worse still. The machines' own counters showed why:
the host was taking 10 to 47% of the CPU of four of the fourteen verifiers. Provers asked all fourteen in turn, so half of all blocks
waited for one of those, though none was late enough to be given up on.

| option | |
|---|---|
| Switch them off | Three were main members, and next time it is others. |
| Ask three, and take the first two | Half as much verifying again, and 18% of blocks would still draw two slow ones. |
| Verifiers announce their load | More messages, and it misses a slow path. |
| **Compare the two verdicts on each proof** | Both had the same work at the same moment, so no clock or size has to be allowed for. |

A verifier whose verdict takes half as long again as its partner's is passed over for 20 s, and twice as long each time that it
does so again (`shard/hearing.rs`). Each prover learns for itself, which takes the first quarter of a minute, and is why the short trial gained
little. The trials also follow restarts, and the host's load changes, so the last line's gain cannot all be laid to this.

At 353a048 a verifier that never answered counted as a laggard too. A fault test then failed: a prover with three links cut learnt to do
without them, was given turns again, and spent a real block on retrying them every 20 s. We took that part out. It had applied to one proof in the five minutes.

## What is left

| over the floor, for a typical payment | ms |
|---|--:|
| the proof's second, stretched | 57 |
| anchor, pull and credit | 54 |
| verdicts | 51 |
| seal | 10 |

The first is the tunnel's threads and the host, which a node cannot keep off its prover's core. The main leader was one of the
four starved machines, and nothing moves a lead away from a machine that is merely slow. That is what we would try next.
