# 017. The first bottleneck: threads that wake

## The problem

The baseline met its figures on 4 shards, with about 20 of 32 cores busy. On 8 shards at 25,000 a
second, credit p99 was 8 to 13 s. Proofs need 16 cores there, and the rest did not fit in the other 16.

At 3,125 payments a second, a leader used 85% of a core and a follower 47%, not counting proofs. We
had expected signatures to be most of that. They were a fifth of the leader's share. In `perf`, the
largest single entries were the kernel's `finish_task_switch` and the unlocking that follows a wake-up:
a leader's threads went to sleep and woke again 11,000 times a second.

A round of the log is only six payments at that rate, and it took sixteen messages: four appends, four
answers, four notices of the commit and four answers to those. Each passed through the network thread
and the core thread at both ends, and the followers then woke a third thread to check six signatures.

## What was changed

Percent of one core, proofs left out, from `/proc/PID/task/*/schedstat` under `kedge bench --workload
peak` at 3,125 a second a shard. The machine was busy with other work (load 45 to 120), which makes
every wake-up dearer, so trust the ratios.

| | leader | follower |
|---|---|---|
| baseline | 85 | 47 |
| blocks hashed in a job, with faster trees | 83 | 46 |
| and the three changes below | 47 | 22 |
| and rounds of 8 ms, as `kedge dev` now has | 19 | 9 |

1. **A commit is announced only if a follower is waiting for it:** a seal, an anchor or a read. Other
   commits ride on the next append, which halves the messages.
2. **Followers let pieces pile up** to 16 KB before checking them, unless one of those is waiting. A
   signature costs about half as much in a batch of a hundred.
3. **One network thread,** not two. The second mostly woke the first.

Hashing in a job saved almost no CPU. It is there for the tail: a seal takes several milliseconds,
twice a second, in every member at once, and so held up about one acknowledgement in a hundred.

A node's own default stays at 2 ms a round, because on separate machines the cores are not scarce and
the acknowledgement is. The last row was taken on a machine that was itself overloaded, where batches
also grow by themselves, so it flatters the change.

## What failed

Letting pieces pile up brought two bugs, which the simulator found within minutes: a deadlock when the
limit on the backlog was below 16 KB, and a block that is sealed by overflowing, whose followers had no
reason to hurry and so never endorsed it. See [008](008-what-the-simulator-found.md).

The first three changes were not enough on one machine. Three alternating runs of
`scripts/peak.sh 8 5000000 25000 30`, on a quiet 32-core machine:

| | credit p99, ms | acknowledgement p99, ms |
|---|---|---|
| baseline | 8,315; 13,173; 11,919 | 156; 108; 127 |
| with those three (43214c6) | 8,212; 7,471; 7,590 | 117; 18; 23 |

The first of those runs lost much of its CPU to other tenants of the host. What remained is the
subject of [018](018-slow-provers.md).

## Idle shards

A pull was answered after half a second even if there was nothing to say, so that its sender could tell
a silent source from a dead one. With 64 shards that kept an idle leader at 3.3% of a core. A pull on a
channel that has been quiet for two seconds is now held for ten, and the duty to notice has moved to the
side that knows: a leader with receipts to send, and no pull to answer, nudges the destination. An idle
leader of 64 now uses 0.5%.
