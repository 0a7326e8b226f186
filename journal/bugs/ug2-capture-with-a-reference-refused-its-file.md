# UG2. A capture with a reference of its own got the file of its hold's line refused

## How it showed

**Found by** an independent test of the fixes to clients. A hold `inv/a` was captured whole as `ship/a`. A file with the line `inv/a` exited 1, and its other lines stayed unpaid.

## Cause

The fix of UB3 counted only legs with no reference.

## Fix

Every leg counts under its hold's reference as well as its own. So two lines with those two references, and the leg's payee and amount, are both reported as paid by it.

## Test

`a_capture_with_a_reference_of_its_own_pays_the_line_of_its_hold`.
