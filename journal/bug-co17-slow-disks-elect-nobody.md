# CO17. Slow disks elected nobody

## How it showed

With every sync taking 1.4 s and the leader lost, two minutes brought 41 terms and no leader.

## Cause

An election takes two syncs. The wait for it grew with each fruitless vote, but only to four timeouts, which is 1.8 to 2.8 s.

## Fix

It grows to 32 timeouts, which is 14 to 22 s. Hearing a leader resets it, so only an election that has failed four times waits longer than before.

## Cost

After a long run of failed elections, the next may begin up to 22 s after the fault has ended. That is why the wait still has a limit.
Disks whose every sync takes over about 7 s may still elect nobody. They [raise an alarm](bug-co11-healthy-while-nothing-commits.md), and a higher `committee.election_max_ms` is the remedy.

## Tests

`members_whose_syncs_take_a_second_and_a_half_elect_a_leader`, and the same with five seconds. `members_whose_syncs_take_twenty_seconds_elect_a_leader` is expected to fail: that part is open.

## Review

An independent review read the fix, and found nothing.
