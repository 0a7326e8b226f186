# CL100. `kedge pay --file` paid a reference again that had spaces round it

## How it showed

**Found by** an independent tester, while following the steps for restoring.

A payment was made with `--reference ' run-1 '`. A file with the same line, and that reference in quotes, paid it again, and exited 0.

## Cause

A file's fields lose the spaces round them, quoted or not. The statement's references were compared with theirs byte for byte.

## Fix

They are compared without those spaces. If the payment in the statement then differs from the line, the file is refused, as for any reference that was paid differently.

## Cost

A payer cannot pay by file a reference that differs only in such spaces from one that it has paid.

## Tests

`a_reference_that_was_paid_with_spaces_round_it_is_not_paid_again`, in `crates/cli/tests/payouts.rs`, fails without the fix.

An independent tester tried spaces, tabs and line breaks on real processes, and found [CL101](bug-cl101-numbered-references-were-confused.md) in the first form of this fix.
