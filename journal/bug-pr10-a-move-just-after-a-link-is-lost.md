# PR10. A move that is ordered just after two leaders have lost their link can leave for full disks

**This bug is open.**

## How it showed

This is what is left of [PR9](bug-pr9-moves-over-a-lost-link.md). In the simulator, two idle shards' leaders lost their link, the destination was left with less than half of its reserve, and a second later a move was ordered.
The bucket left, where the move should have been refused. It cannot be used until the destination has room ([VA30](bug-va30-a-disk-that-has-just-filled.md)). Nothing is lost.

## Cause

The source takes silence for room. The destination's warning goes round the lost link only once both leaders have given up on each other, and on a quiet channel that takes up to 10 s.

## What was tried

Nothing was built. The source could ask the destination before each move, and wait for the answer. That is a new exchange, and would end moves to a shard that is down, which work today.

## Cost

None.

## Tests

`no_bucket_leaves_for_full_disks_just_after_the_leaders_have_lost_their_link` is expected to fail.

## Review

An independent review of PR9 wrote the test.
