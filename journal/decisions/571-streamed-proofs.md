# 571. Streamed proofs

## The problem

A block's first payment waited 500 ms for the seal, and only then did 362 ms of proving begin. Real provers work on a block's early parts while it grows.

## The limit

Segment *i* ends at its last piece's time, plus 150 ms, plus 1.7 times the span that it covers. All four end together if they are cut at 220, 358 and 445 ms, and that is 243 ms after the seal. One early cut gives 283 at best, and equal spans gain nothing. More segments approach 150, at 150 ms of CPU each, so there are still four.

One planner (`turns/cut.rs`) serves open and sealed blocks. It finds the earliest common end by bisection, and for a sealed block nothing is still to come.

## What it gains alone

| Worst shard's p99, ms | `proof.streamed = false` | Streamed |
|---|--:|--:|
| `scripts/stolen.py --regions --shards 4 --seconds 24 calm`, 32 cores, in turn | 1,154, 1,142, 1,120 | 1,035, 1,025, 1,015 |
| Its CPU a block, with the first and last blocks | 1,440 to 1,443 | 1,454 to 1,470 |
| Simulated, calm | 1,105 | 1,028 |
| Three followers lose 66% | 1,165 | 1,072 |
| Crowd | 1,333 | 1,239 |
| Crowd, a region away | 1,595 | 1,450 |

With `proof.segments = 1` the floor is 1,500 ms and the round trips. The simulator has 1,780 at most in three regions.

## Keeping it honest

[proofs.md](../../docs/internals/proofs.md#segments) has the rules. The hard one is the price, since the stand-in charges by the block.

- **A price that follows from the block alone,** such as by its pieces' times, would need no new messages. But it would also reprice segments that are not streamed, and a burst would be charged to the wrong one.
- **Chosen:** each streamed task names its share, the segment carries it to the gatherer, and the gatherer adds them up. Trusting the leader was not enough, since two leaders can each price a part of one block.

The early prover reads its witness from the trees and computes both roots before it burns. Nothing uses the second root, which is there because a real prover would need it. A test compares the bytes and that root with the sealed block's, for every random block of the model.

The trees are not copied on write, so that job runs in the lane that hashes blocks, ahead of the seal. It adds three witnesses and three roots to each block's real work. **That was not measured with millions of accounts.**

## What failed

- **The first version was slower than none,** 1,155 against 1,088. Followers check signatures lazily, and hear of commits with the next append, so a task waited for pieces that were long committed. A waiting task now hurries both.
- **Holding back the newest piece,** so that a last segment exists, made that segment 320 ms long between regions, where a piece is 22 ms. It is held back only if nothing more has been proposed.
- **With one thread a member,** streaming needs all five at once, and leaves none for copies. It gained nothing, and lost 240 ms when the leader was slow. So it takes six threads.

## What stands in the way

A bundle of credits is one input. With four shards it is a sixth of a block, and one that comes just before the seal makes the last segment 310 to 330 ms long. The worst such block sets the p99. With 64 shards, bundles are small. The leader now counts what it has proposed and not yet applied, so it sees such a bundle a round trip sooner. That came after the runs above, and was not timed on real processes.

The first block after a pause is not streamed, since nothing says how large it will be. So the first second's p99 is 1,040 to 1,210.

## The oracle and the deputy

The simulator allows a burn before the endorsements only if its task was streamed and its pieces are committed. It sees no message for a task that a member deals itself, and allowed for that only in leaders. Seed 797 had a deputy do it, while no leader was heard. A member that is seen to deal a streamed task of a block now counts for that block too.
