# 026. From four shards to sixty-four

The results are in [journal/runs/performance.md](../runs/performance.md). This is how they were come by. Unless it says otherwise,
each figure is one run of 20 to 30 s on four shards of two-core virtual machines, and two figures are two generators.

## A prover shares its core while the other is idle

At 22,000 a second a shard, a second of CPU took 1,060 to 1,190 ms, on machines with half a core idle. We take the
cause to be that a halted virtual processor looks taken away, so that threads are woken beside the prover instead.

| | a proof takes, ms: at 3,125 a second | at 22,000 |
|---|---|---|
| as it was | 1,025-1,080 | 1,057-1,189 |
| prover on one core and all else on the other, by `taskset` | 1,014-1,043 | 1,019-1,090 |

Tying the prover to a core would ruin nodes that share a machine, since each would choose the same one. So it stays free, and
the node's *other* threads are kept off whichever core it is on (`node/elbow.rs`). When they need more than 80% of what is
left they get it back, because payments come before proofs. That version was not compared with its absence on the same machines.

## Rounds of the log: right for four shards, wrong for sixty-four

| `block.group_commit_us` | acknowledgement p99, 4 shards | 64 shards | credit p99, 64 shards |
|---|---|---|---|
| 2,000 | 9.7; 10.7 | | |
| 1,000, then the default | 8.0; 9.3 | 34.5 | 1,736 |
| 4,000 | | 26.2 | 1,666 |

We chose 1 ms from the first column. At 64 shards, fewer rounds were *quicker*, because the leaders' machines were full and
packets are what fills them. The two runs there also differ in verifiers and in fourteen members, so the gain is not all the
setting's. A round that lengthens when the leader is short of CPU would suit both, and [was built later](032-packets-and-laggards.md).

## What made no difference

**TCP.** A few verdicts took 200 to 700 ms, and we blamed BBR's pacing and the 200 ms timeout. At 20,000 a second a shard, sending and
verifying took (p50, p99) 93 and 201 ms with BBR, 87 and 186 with CUBIC, and 87 and 206 with CUBIC, a 20 ms timeout and no slow start
after idling. We changed nothing.

## What we would not do

A verifier could be sent the witness while the prover still burns, which would hide 44 ms and nearly meet the target. But a real proof
does not exist until it is made, and the burn would then model nothing.

## Eight shards on one machine

Provers used 16.2 cores, and waited for 4.6 more. Followers' signatures took 2.2 cores, the generator 1.5, verifiers 1.1, and
the core, network and log threads 2.8. We tried dividing the machine, three times in turn, on a host that was itself so
busy that only the provers' waiting says anything:

| | provers' waiting, cores | acknowledgement p99, ms |
|---|---|---|
| as it is | 14.4-16.9 | 168-206 |
| all else on 14 cores | 4.0-4.6 | 447-968 |
| all else at nice 10 | 10.2-10.8 | 913-1,959 |
| all else on 12 cores, provers at nice 0 | 0.4-0.6 | 741-922 |

Dividing it frees the provers and moves the queue to the acknowledgements. None of it was kept. It deserves another try on a
quiet host, with less work in the rest: see [031](031-sharing-one-machine.md).

## Broken links

Twice the network lost many of a few machines' links, and kept the rest. No money was lost, but two weaknesses showed,
which [029](029-half-broken-links.md) takes up:

- A member that reaches its colleagues and not the verifiers keeps getting proving turns, since it is judged by its burn alone.
  Its generator's credit p99 was 2,257 ms, where the others had about 1,810.
- A leader that its committee hears keeps the lead when clients and other shards cannot reach it. Their payments and credits wait for as
  long as that lasts, and a client watches for credits only there.

Standby links (`links.standby`) were added beforehand, because that network takes seconds to wake an idle route. With them the longest credit
was 2.6 s when leaders lost power. We have no run without them.
