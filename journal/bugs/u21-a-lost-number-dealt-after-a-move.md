# U21. A shard that had not heard of a rebuild dealt a lost account's number

## How it showed

**Found by** a review of the journal, and reproduced by an independent test of losses.

A rebuild lost an opening. The bucket then moved to a shard that was cut off from the main shard, which gave the lost number to the next name.

## Cause

A leader chooses its range of slots by its roster, and it adopted buckets whatever roster it had.

## Fix

A leader adopts a bucket only once it has the roster of the main block that anchored the hand-over. A later leader deals nothing until it has the roster that its log shows.

A range that is full no longer runs on into the next, which may have lost numbers. Openings and holds in that bucket are then refused until the next renewal.

## What is left

A new range is the upper half of an old one. If the old one was more than half used when it lost numbers, those can be dealt again. The first loss takes about 2^27 accounts in one bucket for that, and the nth at least 2^26 / n.

No layout of ranges avoids it without a new limit. Unfinal blocks can hold over 2^18 openings, all in one bucket, and the roster can note over 2^12 losses. Skipping all that may be lost would take 2^30 slots, and a bucket has 2^28. Disjoint ranges would limit a bucket to 2^15 accounts between losses. This was reasoned, and not built.

## Cost

A move waits while its destination lacks the newest roster.

## Tests

- `a_bucket_is_adopted_only_with_the_roster_under_which_it_was_handed_over`
- `a_full_range_does_not_run_on_into_one_with_lost_numbers`
- `a_lost_number_in_the_upper_half_of_its_range_is_not_dealt_again` is expected to fail.
- `a_new_leader_deals_nothing_until_it_has_the_roster_that_its_log_shows`
