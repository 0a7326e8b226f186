# PR10. A move that is ordered just after two leaders have lost their link can leave for full disks

## How it showed

**Found by** whom is not recorded. An independent review of [PR9](pr9-moves-over-a-lost-link.md) wrote its test.

This is what is left of [PR9](pr9-moves-over-a-lost-link.md). In the simulator, two idle shards' leaders lost their link, the destination was left with less than half of its reserve, and a second later a move was ordered.
The bucket left, where the move should have been refused. It cannot be used until the destination has room ([VA30](va30-a-disk-that-has-just-filled.md)). Nothing is lost.

## Cause

The source takes silence for room. The destination's warning went round the lost link only once both leaders have given up on each other, and on a quiet channel that takes up to 10 s.

## Fix

A leader that is short of disk also sends its warning to each source's four followers, as a `Detour`: at once, and then every 2 s. They pass it to their leader, which believes it
once two of them have, even if it has not noticed that the link is lost. One would not do, since a single liar could then stop every move from its shard.

The source could instead have asked the destination before each move. That would have slowed every move, and ended those to a shard that is down.

## Cost

While a shard is short of disk, eight messages every 2 s for each other shard. Nothing otherwise, and no format changes.
Two colleagues that lie together can have moves refused for as long as they lie. Any one member of the destination always could.

If fewer than two of the source's followers hear the destination's leader, the warning still waited until the source noticed the loss. That is [PR16](pr16-a-warning-that-is-not-heard.md).

## Tests

`no_bucket_leaves_for_full_disks_just_after_the_leaders_have_lost_their_link`, which was an expected failure. `only_a_colleague_can_speak_for_a_leader_and_only_for_one_that_cannot_be_heard` shows that one colleague is not believed.

## Review

An independent review of PR9 wrote the test. A second saw it fail without the fix, and showed PR16.
By reading, a warning reaches only what the leader proposes, never execution, and one colleague that lies can neither raise one nor hide those of two others.
