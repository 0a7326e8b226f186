# U21. A shard that had not heard of a rebuild dealt a lost account's number

## How it showed

**Found by** a review of the journal, and reproduced by an independent test of losses.

A rebuild lost an opening. The bucket then moved to a shard that was cut off from the main shard, which gave the lost number to the next name.

## Cause

A leader chooses its range of slots by its roster, and it adopted buckets whatever roster it had.

## Fix

A leader adopts a bucket only once it has the roster of the main block that anchored the hand-over. A later leader deals nothing until it has the roster that its log shows.

## Cost

A move waits while its destination lacks the newest roster.

## Tests

- `a_bucket_is_adopted_only_with_the_roster_under_which_it_was_handed_over`
- `a_new_leader_deals_nothing_until_it_has_the_roster_that_its_log_shows`
