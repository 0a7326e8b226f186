# A disk reserve that holds

## The problem

An independent review gave one shard's members 88 MB each, with a reserve of 48 MB, and had another shard pay it. The
shard refused its own payers at the reserve, but went on crediting, and after about 105 s all five members exited. The
main shard had no reserve. And a leader whose own disk was nearly full refused every payment for as long as it led.

## What was chosen

The options that lost were not built. Each was settled by what could go wrong.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a leader learn of its followers' disks? | From a flag on every committee message. | The shard's pulse, as before. The main shard has none, its news needed an expiry time, and the committee, which picks successors, could not see it. |
| When does new work stop? | When the leader is short, or fewer than three running members have room. | When two are short, as before. That stops a shard which has three sound members, and it let two dead members and one short one go on until the majority was gone. |
| What does a lone short follower do? | It goes on into its reserve, and exits if its log cannot be written. It fetches no old history. | It stops taking the log. It would stay up, but the committee would lose a copy hours sooner, and the member could neither answer reads nor help to commit. |
| Does a short shard still pull? | Yes, for no receipts. | No pulls. A pull carries the settlement, and without that the source cannot prune the blocks that were credited last. |
| May buckets leave a short shard? | No. | Yes, as under any other overload. But the accounts that leave are written to the archive, so a move only takes room. |
| Does a short main shard make amendments? | Yes. They are few, and one may be moving a member to a larger machine. | |

Two short shards cannot deadlock. Anchors and settlements never wait for room, and a shard credits as soon as it has room of its
own, whatever the state of the source.

A full disk sends the lead only from a short member to one with room, and no other transfer sends it back. So it cannot go round.

## Figures

In the review's run, repeated, free space stayed at 48 MB from 31 s to the end at 141 s, and 748,873 payments were declined as
busy. No member exited. With larger disks, every receipt was credited and the audit passed.

In the simulator, `cargo test -p kedge-lab reserve::` keeps up the load for three minutes past the reserve. No member writes a
byte after the first ten seconds.

## A wrong guess

The first version transferred as soon as the leader was short. But the five disks fill together, and each member looks at its own
only once a second, so the lead went to a follower that had not looked yet. An older scenario caught it. A member now waits for one
such interval, and 0.3 s, after it becomes short. The price is that new work is refused for that long.

## Left

- There was no hysteresis, until [ST15](../bugs/st15-reserve-without-hysteresis.md) was mended.
- A source does not know that a destination is short, so a bucket can be sent there, and is frozen until there is room.
