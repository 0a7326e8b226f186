# 047. Committing on any three disks

## The problem

Raft counted a commit on any three of five disks, but a member handed an entry to its application only once its own disk had it too. So a leader with a slow disk
delayed every acknowledgement until the lead moved. On separate machines, [a capped disk](044-slow-leaders.md#on-separate-machines) gave two seconds with an acknowledgement p99 of 88 to 120 ms,
against 11. A follower with such a disk was as late to endorse and to prove.

## What was chosen

Every member now applies whatever is committed. The rule could have been lifted for leaders alone, but no argument below needs the member to lead, and one rule is simpler than two.

| The worry | Why it is safe |
|---|---|
| An acknowledgement is on fewer disks | The commit is counted as before. A leader counts itself only once it has synced, so it needs three followers until then. |
| A member loses power after it has acknowledged, endorsed or signed | All of that follows from committed entries alone. It will apply the same entries again, and sign the same bytes. |
| That member is then a third damaged seat | It has forgotten nothing that it told Raft. It was never one of the three holders, of which two damaged disks leave one. |
| Floors and roll calls | Votes and replies to appends still wait for the disk, and a member is still ready only when its *synced* log reaches the floor. |
| Seat rule 3 | It goes by the commit index, which has not changed. |
| A checkpoint or the archive is ahead of the log | They hold committed state, as a colleague's checkpoint does. A log that does not reach the checkpoint is dropped at the start, and the ballot is kept. Whatever that log held is in the checkpoint, or conflicts with it and so can never commit. |
| The note of checked signatures is ahead of the log | It already counts only if the log holds its last entry. |
| Writes pile up in memory | With 32 MiB unsynced, a member applies only what its own disk holds. A leader then stops acknowledging, and so admitting. |

The committee's test harness used to assert that an entry is on the member's own disk when it is handed out. It still asserts after every step that the entry is on three, and its random
schedules now take checkpoints that are ahead of their logs.

## What it gives

In the simulator, a leader whose disk has stalled acknowledges a payment within 10 ms, and sees it credited. A main leader with a throttled disk leaves credit p99 at 1,590 ms against a calm 1,589,
counted from the first moment. On [separate machines](../runs/failover.md#on-separate-machines), the seconds in which a capped disk had cost 88 to 120 ms now had a p99 of 11.

```sh
cargo test -p kedge-committee replication
cargo test -p kedge-lab --lib scenarios::disks
```

## What stays

A leader with a slow disk still hands over. Until it does, it needs three of its four followers instead of two, and its archive falls behind. With two followers down, every commit needs its disk, as it must.
