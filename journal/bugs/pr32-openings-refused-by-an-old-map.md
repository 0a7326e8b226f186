# PR32. Openings of one shard were refused as being of several

**Found by** its author, while fixing [PR30](pr30-an-old-map-beside-a-silent-shard.md).

## How it showed

A move brought two buckets together, and a third shard was paused. A batch that opened an account in each was refused as `malformed`: "the accounts live on several shards". Such a refusal says not to send it again.

## Cause

If its own map parted the accounts, the node called `recent_map`, and then believed it. That could be the same old map.

## Fix

It takes a survey, as `Describe` does. If the survey parts the accounts and puts one on a shard that it names as silent, the error is `unreachable`, which says to try again.

## Cost

A batch that really is of several shards costs a survey before it is refused.

## Tests

`test_openings_that_a_move_has_brought_together_are_not_refused_by_an_old_map`, in `tests/web/test_stale.py`, fails without the fix.

So does `test_openings_are_not_refused_for_good_while_both_shards_of_a_move_are_silent`, which an independent tester added.
