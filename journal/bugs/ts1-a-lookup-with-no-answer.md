# TS1, K92. Three mixed seeds leave a question unanswered

**Open.**

## How it showed

**Found by** `kedge-lab sim --mixed --seeds 0..300`, on c325b3cd. In seed 135, one lookup of keys got no answer in 15 s, while its member answered a hundred others a second. Seeds 54 and 168 did the same with `InFlightAt`. It has not been shown on real processes.

## Cause

That of seed 135 was not traced. A lookup that reaches before the window runs in the lane of history queries, and may have waited there. Seed 168 is K92, a walk through evicted blocks at a slow store, and seed 54 looks alike.

## Fix

None. The same 300 seeds had passed on an earlier commit, and had joined CI on that evidence. They are out of CI again until this is fixed.

## Tests

`every_lookup_of_keys_is_answered_in_a_mixed_storm` and `a_read_of_evicted_history_is_answered_in_time_while_the_store_is_slow` are expected to fail.
