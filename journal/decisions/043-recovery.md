# Recovery must not stall payments

## The problem

[A later entry](048-lost-provers.md) meets most of the targets that are missed here. The figures below are from before it.

Six ways in which a ledger recovered correctly, and kept payments waiting while it did. They were studied in the
simulator, with two shards, 50 payments a second from one to the other, and proofs that take 105% of their cost:

```sh
cargo test -p kedge-lab --lib scenarios::recovery -- --show-output
```

Calm credit p99 there is 1,590 ms with whole proofs, and 948 ms with four segments. Figures are for whole proofs unless they
say otherwise. The simulator does not model the time that signatures or loading take.

| | before | after | target |
|---|--:|--:|--:|
| blocks replayed, up to the tenth restart, with a checkpoint due about every twelve | 83, and growing | at most 18 | bounded |
| first write after a power cut, with one member slow to replay | 7.1 s | 0.34 s | 1 s |
| longest credit when a follower restarts at once, and is slow to replay | 3,992 ms | 1,649 ms | |
| credit p99 in a rolling restart | 2,020 ms | 1,589 ms; 953 with segments | calm's, and 5% |
| backlog final after 8 s cut off from the main shard | up to 1,560 ms | 460 to 830 ms | 1 s |
| credit p99 with a zone lost | 1,589 ms | 1,593 ms; 1,017 with segments | calm's, and 10% |
| the same, if the leader's proofs take half as long again | 2,048 ms | 1,647 ms; up to 1,271 with segments, **missed** | |
| the longest credit when a zone is lost, over 14 moments | | 3,811 ms; 3,215 with segments, both **missed** | 3 s |
| credit p99 when a follower of each shard dies in silence every 5 s | 2,307 ms; 1,289 with segments | 2,496 ms, **missed**; 1,366 with segments | 2 s; 1.6 s |

The last row was not improved. Each figure is one run of 24 deaths a shard, which strike at different points in the proofs.

## Replay

An entry now counts towards a checkpoint when it is applied. That bounds the replay, but not its time, most of which went on
signatures. Three ways to skip them were considered.

| | |
|---|---|
| Checkpoint more often | A checkpoint of 250,000 accounts is 14 MB, as much as the log that it saves. |
| Trust the anchor | A member would execute blocks that it never checked, and need a way back for one that held a flawed input. |
| **Note how far the member has itself checked** | One small file, once a second. `shard/flawless.rs` says why it is sound. |

On real processes, with one shard of 250,000 accounts, `peak` at 8,000 a second, and a load average near 50 on 32 cores:

| | before, debug build | after, debug build | after, at `opt-level = 3` |
|---|--:|--:|--:|
| a follower that is killed every 7 s is healthy after | 1.5 to 6.5 s | 0.8 to 1.2 s | 0.5 to 1.8 s |
| all ten processes are killed and started, and the shard has a leader after | 2.7 to 2.9 s | 1.3 to 2.0 s | 0.61, 0.72 and 0.83 s |

In the debug build the slowest of the five took 0.8 to 1.2 s to open its disk, and the roll call, the election and the replay 0.3 to 0.9 s
more. One process that started alone took 0.4 s to open: 160 ms for its checkpoint, and some 80 for its log. A checkpoint takes longer
with more accounts, so a much larger shard will miss the second.

An election cannot avoid the member with most to replay. After a power cut only the longest logs may win, and nobody knows yet what
is committed. So whoever is elected passes the lead to a colleague whose endorsements show it to be eight blocks further on.

A member that replays reports itself as catching up, and tells its leader in its pulse that it wants nothing to prove.

## An outage is not a queue

A prover grew more patient the longer its verdicts took, and an outage looks like a long queue. But a verifier drops a proof
after 2 s. So after a longer silence from all of them, a prover forgets those timings, and sends only its oldest proof, at its
first pace. The others follow the first verdict. A dial also makes a new attempt every quarter of a second, since TCP repeats a lost
first packet only after a whole one. Of the 4 to 5 s that were reported from real processes, the simulator reproduced 1.6.

The first version also took overloaded verifiers for an outage, since they drop proofs in silence, and so sent them more copies. A scenario with too few
verifiers then anchored 46 blocks where it had anchored 55, and failed. Now silence is an outage only if the verifiers had been prompt: 56 blocks.
Another scenario showed a prover forgetting slow verdicts too soon, so that it sent 45 proofs for 20 blocks. Its estimate now fades by an eighth, as TCP's does, and not a quarter: 42.

## A leader that steps down says so

Its last follower used to stand by it for another 450 ms. Now it asks for pre-votes at once, and a follower takes that as the news, so no new message was
needed. In `kedge-lab scenario shard-down --quick`, on a very busy machine, both survivors said "no majority" after 848 ms.

## A lost zone

The guess was that two provers have no slack. That was wrong: the leader does take every third block, and with three equal provers
and three verifiers credits are as quick as ever. But a leader's proofs give way to its clients. If they take half as long again,
p99 rises by 460 ms, which is close to what was measured. That is a likely cause, and has not been confirmed on separate machines. Now a
leader waits to seal if a busy follower would still finish sooner than itself, which stretches the interval by some 50 ms.

With segments, three provers are 8% slower than four, so the leader proves the segment of any follower that is missing.

## What was left

We concluded that a whole proof that is lost cannot meet these targets, and [that was wrong](048-lost-provers.md). Its payments have waited 0.5 s for the seal and up to 1.05 s for the
proof, and wait 1.05 s for another. That is 2.6 s before any time for noticing, and an election and dead verifiers add 1.2 s more.
Only proving every block twice would help, and that takes all four followers' time.

- **A shorter silence** was not tried. It could gain 100 ms, and at 200 ms one TCP retransmission would set it off.
- **Replacing a failed verifier with two** was tried. The worst credit stayed at 3.8 s, so it was taken out.
- **Cutting a block that a new leader inherits** should bring segments under 3 s. The gatherer would first have to cope with two cuts of one block.
