# CL91. `kedge pay --stdin` paid 1 for `1,000 rent`

## How it showed

**Found by** an independent tester, on real processes, while testing the fix of [CL90](cl90-a-thousand-with-decimals.md).

The lines `1,3,1,000 rent`, `1,3,1,000.00 EUR` and `1,3,1,000.-` each paid 1, and the command exited 0.

## Cause

Three digits after a short amount were refused as a thousands mark only if nothing but decimals followed them.

## Fix

They are refused if a point or a space follows them, whatever comes next.

With anything else joined to them, as in `123-456` or `000EUR`, they are still a reference. Nothing tells those from an invoice's number.

## Cost

After an amount below 1,000, a reference such as `123 Main St` needs tabs between the fields.

## Tests

`an_empty_field_or_a_thousands_mark_does_not_shift_the_other_fields`, in `crates/cli/tests/lines.rs`, has two more lines, and fails without the fix.
