# K35. A lying leader staged 4 GB of invented accounts during any move

## How it showed

**Found by** an earlier review, as what was left of VA25.

With a true order for a bucket of one account, a leader had its colleagues set room aside for 33,554,432.

## Cause

Neither an order nor a hand-over says how large its bucket is.

## Fix

At level 4 a warrant counts only with the bucket's size, signed by three members of its source. A member drops a bucket that passes the least of the three by an eighth. [353](../decisions/353-who-says-how-large-a-bucket-is.md) has the other options.

## Cost

Two new messages. Past the line, each parcel's entry has three more signatures and holds one bucket, and the first such parcel is fetched twice.

A liar can still stage 8,388,608 accounts, about 1 GB. That is the default of `limits.staged_accounts`, and what an honest leader may stage. A member that is set lower cannot refuse it: the first parcels of a true bucket and of an invented one look alike until the last has come, and the five must stage the same. Below level 4 nothing has changed, since an earlier release would apply the log otherwise.

## Tests

`at_level_4_a_leader_stages_no_more_of_a_bucket_than_three_of_its_members_vouch_for`, and in the simulator `at_level_4_a_bucket_that_needs_a_warrant_arrives_on_its_members_word`. No bucket of the full size was moved. `a_leader_cannot_stage_more_than_its_colleague_is_set_to_hold_while_a_bucket_is_due` runs below level 4, and is expected to fail.
