# RC3, RC4. A teller's answer at its timeout was short, or late

## How it showed

**Found by** an independent record of the whole system.

A cancellation that timed out showed a refund without `refund_of` (RC3). A teller that started while the main shard was away took 5 s over a call of 300 ms (RC4).

## Cause

Only a finished transfer had its leg looked up. The roster was read with a timeout of its own.

## Fix

An unfinished transfer has its leg looked up too. `Caller::in_time` bounds such reads by the call's time.

## Cost

An answer can be 250 ms late for each such read.

## Tests

`a_cancellation_that_times_out_shows_what_its_key_has_refunded`

RC4 has `test_a_teller_that_starts_without_the_main_shard_keeps_a_calls_timeout`.
