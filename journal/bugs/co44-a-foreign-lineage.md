# CO44. The lineage of another committee was taken for a member's own

## How it showed

**Found by** an independent review.

An independent review found this by reading. A member with a `lineage` file from another committee or ledger would show it when it led, and hand it on with its checkpoints.
A sound colleague that had fallen behind could then refuse, as it does after [a false lineage](co43-a-false-commit-outlasts-the-liar.md).

## Cause

The file named no owner. It was dropped only if it was at odds with the position of the member's own checkpoint.

## Fix

The file begins with its ledger and committee. Any other counts as missing, which only makes the lineage show less.

## Cost

None.

## Tests

`the_file_of_another_committee_or_ledger_counts_as_missing`
