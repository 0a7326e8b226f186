# 048. Lost provers, slow members and distant zones

## The problem

[Recovery](043-recovery.md) left three targets missed, and [slow leaders](044-slow-leaders.md) one. All figures here are **simulated,** in milliseconds, with proofs that take 105% of their cost.
[Separate machines](../runs/failover.md#on-separate-machines) later agreed, except that a zone with every leader in it cost one credit 3,726.

```sh
cargo test -p kedge-lab --lib -- --show-output scenarios::recovery segments::slowness segments::distance
```

| | target | whole proofs, before | after | segments, before | after |
|---|---|--:|--:|--:|--:|
| the longest credit when a zone is lost with every leader, over 14 moments | 3,000 | 3,811 | 2,826 | 3,215 | 2,026 |
| credit p99 when a follower of each shard dies in silence every 5 s | 2,000; 1,600 | 2,496 | 1,640 | 1,366 | 1,227 |
| credit p99 from 3 s after one machine turns slow, the worst of 20 cases | calm's 1,564 or 895, and 5% | 1,733 | 1,576 | 1,094 | 908 |
| credit p99 with a zone lost and a leader whose proofs take half as long again | calm's 1,589 or 948, and 10% | 1,647 | 1,646 | up to 1,646 | **up to 1,288** |
| credit p99 with zones 30, 40 and 60 ms apart, and all leaders in one | 1,750 | | **1,765 to 1,782** | | |
| the same, with a leader in each zone | | | **1,844** | | 1,193 |

Bold figures miss their targets. The third row's "before" is the worst of three moments for each case, and like the 1,646 with segments it was taken after the changes for a lost zone.

## A lost zone

A payment waits 500 for its seal and 1,050 for a proof that is lost at its end. A second proof takes 1,050 more, and the rest of the path 40. That leaves 360 for everything else, and there were five waits in a row.

| The wait | Was | Now |
|---|---|---|
| for an election, before anybody could reassign the block | 450 to 700 | A deputy assigns it after about 250. |
| for a new leader to hear who is proving what | 150, and then a block that was cut was proved whole | It has heard already, and takes over the segments that stand. |
| for the replacement, if that had died too | 300 | Tasks go only to followers that were heard in the last 150. |
| for dead verifiers, one after another | 200 each | A second attempt goes to four at once, unless verifiers have queues. |
| for a pull that a dead member held, and then for its dead neighbour | 900 each | The source's new leader nudges, and the pull goes there. |

The last was not on our list. It shows only when the source's leader is lost and the destination's is not, and the old scenario had all leaders in one zone. It alone made every such loss cost 2,890.

**The deputy.** A shorter election timeout would have to be under 300, and would cost elections in calm. But an election is needed only to write the log, and a task is a mere hint.
So members that stop hearing their leader send their pulses to all, and the first of them by seat runs the leader's own code for assigning proofs. It needs a majority of
such members, so one that is merely cut off does nothing. In calm no message is added.

## Followers that die one after another

Earlier detection cannot meet 2,000 with whole proofs. About one block in twenty is lost, and by our arithmetic even instant detection leaves p99 near 2,200. So some work must be done twice.

- **A backup for every block** doubles the cost of proving for ever.
- **A backup that starts late** must start within 400 to be of use, and so still costs 60% more.
- **Backups for a minute after a prover falls silent** cost nothing in calm, and were chosen. The first death is not covered, and costs one block about 2,800 at worst.

Only followers that would be idle make backups, and none do while proofs are slow. A backup goes to the verifiers only if its first prover is dismissed. While it lasts, the followers burn twice the CPU, and credit p99 is 1,635 against 1,589.

**The first version was worse than none: 2,939.** It chose a backup only at the seal, so many blocks had none, and a block that was lost then waited for the backups of others. Now a backup may start as soon as a
follower is free, and the leader proves a lost block if all are busy.

**Near capacity, backups did harm.** At 60,000 payments a second a shard, on separate machines, a busy prover was now and then taken for silent. The minute of backups that followed took a block's
CPU from 1,003 to 1,435 ms, and its credit p99 was 2,130 where a heavier run without them had 1,969. Heavy blocks now have none.

Segments need no backups. Their p99 had been luck, though: an unrelated change moved it to 1,605. A prover is now replaced after 150 instead of 300 if the log's connection to it is silent too, which one lost packet cannot cause.

## A slow member that does not lead

After a slow leader had handed over, it went on proving and verifying. Each colleague had to find that out by waiting for it, and 5% of lost packets is too rare to learn from. But every member
[measures itself](044-slow-leaders.md) already. One that is much slower than three colleagues for 0.7 s now declines turns, and a main member asks provers to pass it over. Nobody is judged by hearsay, and at most two sit out.

A leader's estimate of its own slowness could stick at 2.9 when the truth was 1.5. A task that is taken from a straggler goes on burning, and the wait behind it was counted against the next task. Tasks are now timed from when the one before them ended.
That target is still missed: with such a leader and two followers, a block's segments take a whole interval.

## Distant zones: not met

With no distance a credit takes 1,564. Six round trips follow one another: committing the seal, the way to the prover and on to the main leader, committing the main block, gathering its signatures,
committing the anchor, and committing the credit. At 30 each that is 1,744, and one prover in four is further away. Two could be cut, and we cut neither.

- **Receipts could leave before the anchor is in the source's log,** since their evidence stands alone. But a client could then see a credit, and afterwards hear from the source that its debit is not final.
- **Main members could sign when they sync,** since three such signatures in one term imply a commit. That puts signatures on entries that may be overwritten, and would need its own argument about old disks.

Segments meet the figure with over 500 to spare.

## Not done

A leader beside busy neighbours stays, if it is within [the margin](../runs/failover.md#a-leader-is-slow). Its acknowledgements had a p99 of 16 to 26 against 12, so that target is still missed. The kernel's count of
time spent waiting for a processor might show it, and only separate machines could tell.
