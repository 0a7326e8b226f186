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
- A file with no name [labels its payments](../decisions/841-a-batch-ends-with-its-label.md), and a named file refuses a line that one of them matches.
- A stray between two payments that have paid a named file's lines outside any run holds the file back, whatever its terms. It may be a line whose every cell has changed. To count all strays was tried, and refused a grown file of 4a168be5.
- The search also takes a payment outside any run that has a line's very reference.

## Cost

A file that was begun with no name cannot be finished under one, unless its paid lines are taken out.

Two files with no name and the same lines are still one file, since nothing tells them from a repeat.

## Tests

- `next_months_file_is_not_called_paid_for_having_last_months_references`
- `no_line_of_a_long_file_with_no_name_is_taken_for_a_named_files`
- `a_line_that_was_paid_outside_any_run_is_not_paid_again_by_another_payer`
- `a_line_that_was_paid_outside_any_run_is_not_paid_again_with_all_its_cells_changed`
