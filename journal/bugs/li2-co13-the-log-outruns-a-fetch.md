# LI2 and CO13. A member that returned under load fetched checkpoints for ever

## How it showed

**Found by** an independent review of 38db579.

With 3,000,000 accounts and 200,000 payments a second, a returning member installed ten checkpoints in 45 s and was still behind.

## Cause

A checkpoint is made every 16 MiB of log, whatever its own size. Two checkpoints later, its file was deleted and the log after it was forgotten.
If fetching and installing took longer than that, the member had to begin again.

## Fix

A member keeps a checkpoint for 30 s after it has served a chunk of it. A leader keeps in memory the log that a lagging follower will need, for as
long as it hears that follower (`replica/spared.rs`). The limit is eight intervals or four times the checkpoint, whichever is more. The time of a
catch-up grows with the checkpoint, and so does that limit, so size alone no longer defeats it.

A first fix put checkpoints off for up to eight intervals. That still looped on a larger shard, and it lengthened every replay.

With real processes, a million accounts and a checkpoint every 128 KiB, each of two returning members fetched one checkpoint, where it had fetched nine.

## Cost

A leader may hold that much more log, which its reported budget then counts. A follower with a hung disk makes it do so again and again.
Each colleague that is fetching can keep one more checkpoint on the disk, unless the disk is nearly full.
A member still has to begin again if the log grows by more than the limit during one catch-up. [LI11](li11-a-fetch-far-slower-than-the-log.md) was the way in which a sound member could be that slow.
A new leader has kept nothing, so a change of leader can cost one more fetch.

## Tests

The two `a_zone_that_returns_under_load_catches_up_…`, `a_member_catches_up_though_checkpoints_are_made_faster_than_it_fetches_one`, and
`a_leader_keeps_its_log_for_a_follower_that_is_behind_but_only_up_to_a_limit`.

## Review

An independent review slowed the fetch to the rate of the log, and moved the lead in the middle of it. The zone caught up
(`a_zone_that_returns_under_load_catches_up_across_a_change_of_leader`). With a fetch six times slower still, it never did, which is LI11.
