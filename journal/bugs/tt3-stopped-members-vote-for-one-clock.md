# TT3, TT6. At level 4 one clock still decided, beside two stopped or empty members

## How it showed

**Found by** an independent test of the fix of U11.

After `kedge upgrade --without` two members, a leader whose clock went back an hour paid a transfer 60 s past its deadline, and added lines to a closed period. The same happened while two followers started with empty disks (TT6).

## Cause

A member keeps each colleague's last reply. One from below level 4, or from a member with no roster yet, has no clock, and counted as a copy of the member's own. Two such outvoted the two colleagues that ran.

## Fix

Once two colleagues have given readings, replies without them do not count, for the time or for the key window. A member at level 4 also takes no new reply without them. It keeps those from before the switch, or every leader would stop for a round of probes just then.

## Tests

None is left. A reply without a clock is no longer counted at all, so the case cannot arise.
