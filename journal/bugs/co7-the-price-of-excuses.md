# CO7. Four running members with sound disks can stay stopped

## How it showed

**Found by** an independent review of 38db579.

This bug is open. D and E are cut off from everybody for a minute, and are excused. C dies as they return. A, B, D and E elect nobody until C is back.

## Cause

It takes a commit to readmit a seat, and only A, B and C count. See [the price](../../docs/internals/seats.md#the-trade-off).

## What was tried

A reviewer who did not write the design checked its argument, and it stands. To excuse D and E is to promise that A, B and C can hold a roll call without
them, with any two of their three disks damaged. So every commit must be on all three. If A, B, D and E could commit, then A and B could lose their disks, C could
return, and the three would go on without that entry. Nor can A and B first revoke the promise, since the record of that would be on the disks that they lose.

Only the policy can change. If silence never excused a seat, this would not happen, but one dead machine and a power cut would always need the operator.
One part of the policy was wrong, and is mended: a leader used to excuse seats that [only it had lost](si1-a-leader-that-commits-nothing.md).

## Cost

The committee stops, and nothing is lost. A higher `committee.excuse_silent_ms` makes it rarer.

## Tests

`four_running_members_with_sound_disks_go_on` is expected to fail.

## Review

A second independent review read the argument against the code, and agrees with it.
