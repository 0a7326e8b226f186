# TT3. At level 4 one clock still decided, if two members were down at the switch

## How it showed

**Found by** an independent test of the fix of U11.

After `kedge upgrade --without` two members, a leader whose clock went back an hour paid a transfer 60 s past its deadline, and added lines to a closed period.

## Cause

A member keeps each colleague's last reply. One from below level 4 has no clock, and counted as a copy of the member's own. Two such outvoted the two colleagues that ran.

## Fix

Once two colleagues have given readings, replies without them do not count, for the time or for the key window.

## Tests

`colleagues_that_stopped_before_the_level_rose_lend_no_votes`
