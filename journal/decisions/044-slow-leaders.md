# Slow leaders, and where the lead belongs

## The problem

On 8 shards of separate two-core machines, at 25,000 payments a second, calm acknowledgements had a p99 of 22 ms. With one shard
leader's disk capped at 100 operations a second it was 94 to 196 ms, with its packets delayed by 100 ms it was 220 to 240, and with 5% of
them lost it was 125. The lead never moved. The one rule that there was looked only at disks, and wanted a sync 100 ms slower than four times the
followers'. A capped disk took 80 to 100 ms.

## What was chosen

Every member measures what it would cost as the leader, and the leader compares. [failover.md](../runs/failover.md#a-leader-is-slow) has the
rule. The alternatives were rejected by argument or in the simulator, and none was timed on separate machines.

- **Fixed limits** move the lead round and round when all five are slow.
- **A member's best link** looks like the mark of a sick machine, all of whose links are bad. But the lone seat in zones of 2, 2 and 1 has no
  near colleague either. The round trip to a majority is what a commit waits for, and with zones 30 to 60 ms apart it differs between seats by at most two times. Hence the factor of 2.
- **The best follower** is too lucky a yardstick. The leader's lowest cost over 1.4 s is compared with the highest of most followers over the same time, so noise
  always favours staying. Times are averaged over 0.5 s, so no single hiccup of under about 0.9 s can last long enough.
- **Finding loss by the probes' tails.** TCP repairs a loss as soon as a later packet arrives. On a consensus link that carries an entry every 2 ms, 5% of loss should
  add well under a millisecond on average, and faster probes only shorten the stalls. So a node asks the kernel how many segments
  it has retransmitted, less those reported as duplicates. `TCP_INFO` needs unsafe code, which the workspace forbids, so it asks through netlink, as `ss` does.

A leader is busier than its followers, and no probe can tell its own work from a neighbour's. So a node that has used 80% of its processors, or of its core
thread, does not count its round trips. If that misses an overload, the lead moves once: the successor sees that its predecessor has recovered and that it is no
slower itself, and stays. The price is that a saturated leader with a delayed network keeps the lead.

Zones, draining and `kedge lead` are ranks in the same reports. A successor must clear half of the margin that condemns a leader, so placement
cannot undo a transfer for speed. Some faults show only in a leader, so one that had to give up also waives its priority for a time that doubles.
A drained member may still win an election, since it may have the only complete log, and then hands over.

## On separate machines

The first version ran on 46 virtual machines, with 8 shards at 25,000 payments a second, and faults of 12 s. Calm acknowledgements had a p99 of 11 to 13 ms, and no lead moved.

| the leader | transfer after | p99 in each second, ms |
|---|---|---|
| of a shard, delayed by 100 ms | 1.6 s | acknowledgement 264, 278, 46, 11 |
| of a shard, losing 5% | 1.7 s | acknowledgement 12, 146, 11 |
| of the main shard, delayed by 100 ms | 1.6 s | credit 1,417, 1,425, 1,146, 1,044, 1,187, 966 |
| of a shard, beside 8 busy loops | none, as it stayed within the margin | acknowledgement 16 to 26, once 42 |
| of a shard, with a capped disk | none; see below | acknowledgement 92 to 123 |

The capped disk was mended, and tried twice more: the lead moved each time, and acknowledgements had a p99 of 120, 96, 21 and then of 88, 93, 11. Both runs are in
[slow-machines.jsonl](../runs/results/slow-machines.jsonl).

## Wrong guesses

- That a disk could be judged by time alone. One sync in four taking up to 700 ms keeps a disk slow for most of the time, and an existing scenario says that such a
  leader stays. A median of recent syncs passed that scenario, and failed it on the next change of schedule. It now takes four slow syncs in a row, or one of a second.
- That a capped disk has slow syncs. On separate machines the limiter refilled every 100 ms, so a few fast syncs alternated with one of about 90 ms, and the lead stayed for all
  12 s, at an acknowledgement p99 of 92 to 123 ms. Most syncs were fast by count, and rounds that were also 100 ms apart read the disk at 10 ms or at 50, by their phase. Now every sync
  counts, weighted by its length, and ten slow ones in 1.5 s are enough. Rarer stalls with fast syncs between them still count as hiccups.
- That an idle committee's one probe a second was enough to give the lead back. A member that lost 5% of its packets looked sound for five seconds, and there were three
  elections where one was due. Everybody now probes 40 times a second while a follower is being considered.
- That a factor alone would do. Where zones are 60 ms apart, a delay of 100 ms does not double the round trip, and the lead stayed. The scenario was first given
  200 ms instead, which an independent review rightly refused. It has 100 ms again, and 40 ms more than the followers now suffice. That must leave the
  disk out: when it did not, the lead moved among four equally slow disks, and an older scenario failed.
- That probing a disk is free. A member that is short of disk must write nothing, and three scenarios said so.

## Since then

A leader waited for its own disk before it acknowledged, so a slow disk cost two slow seconds. [It no longer does.](047-any-three-disks.md)
And a member that has handed over [no longer goes on proving and verifying](048-lost-provers.md#a-slow-member-that-does-not-lead) while it is slow.
