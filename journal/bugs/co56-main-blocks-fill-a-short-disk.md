# CO56. Main blocks that were logged for cuts could fill a shard's disks

## How it showed

**Found by** an independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md).

An independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md) asked a shard that was short of disk to log one main block after another. Its disks filled to the last byte.
A main member that lies can ask so. So does an honest one, for its readers, while anchors take over 200 ms to reach a log.

## Cause

The leader logged such a block whatever room there was, and a shard that is short of disk makes no idle block to cut its log at.

## Fix

They get half of the reserve at most, like a bucket on its way. An edition is logged in any case, so its main block now counts as logged too, and a backup after an amendment needs no room.

## Cost

A shard that is short of disk can still grow by these, down to half of its reserve. Below that, a cut is refused if its block anchors no shard that works, and no shard with more room does.

## Tests

- `readers_of_cuts_do_not_fill_the_disks_of_a_shard_that_is_short_of_them`
- `the_cut_of_an_amendment_is_given_though_the_only_shard_has_less_than_half_of_its_reserve`

## Review

An independent review read the fix and ran its tests, with no new attack, and found no fault. A main block that is dropped for lack of room is offered again while its reader waits.

A second independent review read the fix, and ran its tests again now that an edition comes with the block that made it. It found no fault, and made no new attack on a short disk.
