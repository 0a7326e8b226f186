# CL39. A bill with no reference was taken for paid

## How it showed

**Found by** an independent review of [CL30](cl30-a-copy-of-the-shops-key.md).

`client.transfer_for` was given a bill with no reference, and gave the payer's first payment that had none. To sign and submit that, as advised, says `credited` and pays nothing.
An independent review of [CL30](cl30-a-copy-of-the-shops-key.md) found this.

## Cause

No reference is sixteen zero bytes, which were compared like any others.

## Fix

It raises `InvalidArgument`, as `kedge pay --file` refuses such a line.

## Cost

None.

## Tests

`test_a_bill_with_no_reference_is_not_taken_for_an_earlier_payment_with_none`

## Review

A second review read the fix, and found no fault. The fix had left `test_retention.py` asking about a bill that was never paid. The pruned payment now has the reference, so the test again asks about one that was.
