# CO58. An added shard vouched for cuts and amendments on the strength of an empty block

## How it showed

**Found by** an independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md).

An independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md) admitted a shard while the only other was down, and had it change leader 70 times. It made an empty block, and a cut was then given on its word.
Main disks from before the admission would have asked only the older shard, which had heard of nothing.

## Cause

Since [CO46](co46-another-block-at-an-amendments-height.md) an added shard counted once it had made a block, which was taken to need a bucket from an older shard. An idle shard makes one to cut its log at.

## Fix

It counts once its newest anchored header shows that it has received money. The sender logged an anchor from after the admission before it sent that.

## Cost

An added shard that has received no money confirms no amendment and no cut, so an older one must work.

## Tests

`an_added_shard_that_has_made_only_an_empty_block_vouches_for_no_cut_or_amendment`

## Review

An independent review ran the test, and checked by reading that no money reaches a shard before its admission. It found no fault.

- A shard's `received` grows only by bundles, and a bundle goes only to a shard that a move has made some bucket's home.
- A move to an added shard needs its enrolment in a certified main block (`a_move_to_a_later_shard_needs_that_shards_own_enrolment`). So the block that hands over is anchored after the admission.
- A bundle reaches the sender's outbox only when that anchor is applied from its log.

A second independent review found no fault. With real processes, an added shard that had received buckets was the only one up, and restarted main members gave cuts on its word.
By reading, the argument also holds for money from another added shard: disks from between the two admissions ask the sender, and older ones ask whoever paid the sender.
