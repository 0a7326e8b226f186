# VF2. `kedge dev` gave up on a slow first switch of level

**Found by** running CI's steps again and again on a busy machine.

## How it showed

At a load of about 2,000, two starts of `kedge dev` ended with "the switch may have begun, so put no earlier build back". Any test that starts one could have failed so.

## Cause

`kedge dev` waits for its nodes without limit, and ten minutes for the roster and the lanes. But it raised the level, and signed a first retention, with a client's default of 10 s.

## Fix

Both get the ten minutes. It costs nothing.

## Tests

`test_it_outlasts_a_main_shard_that_stalls_in_the_first_switch_of_level` fails without the fix.
