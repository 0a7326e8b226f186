# YE4, YE5. A payroll was called paid, and a paid line was paid by another payer

## How it showed

**Found by** a tester, in the design of [820](../decisions/820-payout-files-with-no-classifier.md).

- YE4. February's file had January's staff numbers, exited 0 as `credited`, and paid nobody. Either January had no name and February had `--after-checking`, or January had a name and February had none.
- YE5. A line that was paid outside any run, as 4a168be5 paid texts, was paid again under `--run` once its payer was changed.

## Cause

- A payment with a line's very reference counted as that line's, even where the user had confirmed that the file did not repeat it. And a file with no name never asked which run had made a payment.
- The search of payees' statements took only payments of the file's own run.

## Fix

- Where the confirmation and the reference disagree, the line is refused. To believe the confirmation could pay it twice. A hold's capture still counts as paid.
- A file with no name asks for the runs of the earlier payments that have its references. Any one of them in a run refuses the line.
- The search also takes a payment outside any run that has a line's very reference.

## Cost

A file with no name that is run again asks one or two questions for each batch that has paid it. For evicted blocks, those need the object store.

A named file that repeats the references and terms of a file with no name, and confirms nothing, is still reported as paid. The ledger shows just the same when a file of 4a168be5 is run again under its name.

## Tests

`next_months_file_is_not_called_paid_for_having_last_months_references` and `a_line_that_was_paid_outside_any_run_is_not_paid_again_by_another_payer`
