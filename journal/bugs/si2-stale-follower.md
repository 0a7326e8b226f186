# SI2. A destination pulled for ever from a follower that was behind

## How it showed

**Found by** the simulator's harsh storms, in an independent review of 38db579.

A receipt did not arrive in a minute, though its debit was final. The two leaders missed each other, and one follower of the source could
not send to its own leader.

## Cause

While the source's leader was avoided, an empty answer kept the pull with the same follower. That follower knew its leader but was behind,
and the other three were never asked.

## Fix

After 20 empty answers in a row, which is about a second, the next follower is asked.

## Cost

While a leader is avoided and its channel is idle, a dead follower can delay a credit by up to 0.9 s.

## Tests

`credits_get_round_a_stale_follower_when_the_leaders_miss_each_other` and
`credits_get_round_a_stale_follower_when_their_leader_has_a_fast_clock`.

## Review

An independent review read the fix, and found no fault. The next follower is never the avoided leader, and all four come round.
