# CO73. The only member that could win never campaigned

## How it showed

**Found by** harsh seed 10102974, at 0f77c639 and 17a45b4b. Two main members lost some of their links. The other three reached each other, and elected nobody in 90 s. The seed's four other link faults were in the shards. Nothing was lost.

## Cause

A member that grants a pre-vote puts off its own campaign, so that the two do not cross. That wait was shorter than the asker's pause between requests, until regions added each member's own furthest round trip to both.
Seat 4 had last measured 400 ms. Seat 3, which reached only seat 4, asked every 50 to 100 ms. Of the three, only seat 4 had the whole log, and its turn never came.

Two clocks at different rates could do the same, and so could the extra wait of a member that has much to apply.

## Fix

All requests together put a campaign off by at most `election_max_ms` past its planned time. The bound depends on nothing that the asker does.
Taking the round trip out of the wait would have let campaigns cross between regions, and left the other two causes.

A first form counted from the first request. On slow disks that time ran out before the campaign was even due, and `an_election_finishes_on_disks_that_take_half_a_second` failed, at 14 s against its limit of 10.

## Cost

A pre-vote that has failed for a whole timeout can now meet a rival. Shorter elections are unchanged: the seed's trace is the same until seat 4 campaigns, 1.3 s after the last fault, and it then passes.

## Test

`a_member_that_cannot_win_does_not_keep_a_more_patient_one_from_standing`.
