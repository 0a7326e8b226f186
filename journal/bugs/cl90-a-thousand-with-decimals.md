# CL90. `kedge pay --stdin` paid 1 for `1,000.00`

## How it showed

**Found by** an independent tester, by reading.

The line `1,2,1,000.00` was read as the amount 1 with the reference `000.00`.

## Cause

A reference of three digits after a short amount was refused as a thousands mark, but not if decimals followed.

## Fix

It is refused with decimals too.

## Cost

A line with such a reference needs tabs between its fields.

## Tests

`an_empty_field_or_a_thousands_mark_does_not_shift_the_other_fields`, in `crates/cli/tests/lines.rs`, has two more lines, and fails without the fix.
