# U11. A leader with a slow clock changed a closed period

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced.

After one payment under a leader that was 30 days behind, a closed period had a later line for good. Leaders with wrong clocks also declined live captures, and paid after deadlines (U12).

## Cause

A piece had its leader's own time.

## Fix

A piece has the median of the members' clocks ([340](../decisions/340-a-committees-time.md)).

Three slow clocks still did the same. So records now have a time that never goes back ([471](../decisions/471-a-shards-time-never-goes-back.md)).

## Cost

It needs level 4. Each reply to a probe is 20 bytes longer. Times that are already recorded stay as they are.

## Tests

`a_leader_with_a_wrong_clock_gives_records_its_committees_time`

`slow_clocks_change_no_closed_period_across_leaders_restarts_and_checkpoints`

`a_minority_of_wrong_clocks_moves_the_time_by_no_more_than_a_round_trip`
