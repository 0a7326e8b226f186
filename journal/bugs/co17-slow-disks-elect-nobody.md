# CO17. Slow disks elected nobody

## How it showed

**Found by** an independent review of 38db579.

With every sync taking 1.4 s and the leader lost, two minutes brought 41 terms and no leader.

## Cause

An election takes two syncs. The wait for it grew with each fruitless vote, but only to four timeouts, which is 1.8 to 2.8 s.

## Fix

It grows to 32 timeouts, which is 14 to 22 s. Hearing a leader resets it, so only an election that has failed four times waits longer than before.

That still elected nobody when every sync took over about 7 s. So a member also times the syncs of its own fruitless votes, and waits for at least four times the shorter of
the last two, with the same spread as a timeout. One hang alone lengthens nothing, and hearing a leader forgets the times.

## Cost

After a long run of failed elections, the next may begin up to 22 s after the fault has ended. If two votes in a row were slow to sync, it may be up to about six of those syncs.
Slow disks also [raise an alarm](co11-healthy-while-nothing-commits.md).

## Tests

`members_whose_syncs_take_a_second_and_a_half_elect_a_leader`, and the same with five and with twenty seconds. `disks_of_any_speed_elect_a_leader_within_forty_syncs`,
`a_leader_is_elected_soon_after_one_long_hang_of_every_disk`.

## Review

An independent review read the first part of the fix, and found nothing.

A second review read the timing of syncs. One slow sync cannot delay a failover: the wait goes by the shorter of two, a hang is timed once however many votes meet it, and the times are
forgotten when a leader is heard and when one steps down.
