# U21. A shard that had not heard of a rebuild dealt a lost account's number

## How it showed

**Found by** a review of the journal, and reproduced by an independent test of losses.

A rebuild lost an opening. The bucket then moved to a shard that was cut off from the main shard, which gave the lost number to the next name.

## Cause

A leader chooses its range of slots by its roster, and it adopted buckets whatever roster it had.

## Fix

A leader adopts a bucket only once it has the roster of the main block that anchored the hand-over. A later leader deals nothing until it has the roster that its log shows.

A range that is full no longer runs on into the next, which may have lost numbers. Openings and holds in that bucket are then refused until the next renewal.

## A range that was more than half used

A new range is the upper half of an old one, so it could begin among the old one's lost numbers. The first loss took about 2^27 accounts in one bucket for that.

Skipping all that unfinal blocks can hold would take 2^22 slots at each loss, which would bar whole ranges from the 64th on. So the dealer now bounds that itself. It deals no slot that is more than a lead past a final account or its range's start. The lead is a 4,096th of the dealt slots, or about 65,000. A new range follows the accounts of each range around it, and begins a lead beyond them.

Only final accounts may move that start. Otherwise a second loss would move it back, and a later range would not cover what had been dealt.

## Cost

A move waits while its destination lacks the newest roster.

One bucket gets no more than 65,000 new accounts and holds ahead of finality. The slots of ended holds do not count. From the 2,048th renewal on, a range is no longer than the lead, and can be barred whole. Openings there are refused until the next renewal.

## Tests

- `a_bucket_is_adopted_only_with_the_roster_under_which_it_was_handed_over`
- `a_full_range_does_not_run_on_into_one_with_lost_numbers`
- `a_lost_number_in_the_upper_half_of_its_range_is_not_dealt_again`
- `no_two_losses_in_a_row_give_a_number_out_twice`
- `slots_are_dealt_only_so_far_ahead_of_finality`
- `a_new_leader_deals_nothing_until_it_has_the_roster_that_its_log_shows`
