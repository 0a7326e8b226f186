# CL100. `kedge pay --file` paid a reference again that had spaces round it

## How it showed

**Found by** an independent tester, while following the steps for restoring.

A payment was made with `--reference ' run-1 '`. A file with the same line, and that reference in quotes, paid it again, and exited 0.

## Cause

A file's fields lose the spaces round them, quoted or not. The statement's references were compared with theirs byte for byte.

## Fix

The command also looks in the statement for the reference as the line has it, spaces and all. If only that one is paid, the file is refused, as for any reference that was paid differently.
That left [CL105](cl105-a-spaced-reference-paid-during-a-run.md), whose fix has replaced this one.

Two earlier forms of the fix trimmed the statement's references instead. They confused binary ones ([CL101](cl101-numbered-references-were-confused.md), [CL102](cl102-a-reference-from-an-earlier-file.md)), and were taken out.

## Cost

One more reference to look for, for each line that has such spaces. Such a line can be refused for another payment's sake ([CL103](cl103-a-space-after-a-comma.md)).

## Tests

`a_reference_that_was_paid_with_spaces_round_it_is_not_paid_again`, in `crates/cli/tests/payouts.rs`, fails without the fix.

An independent tester tried spaces, tabs and line breaks on real processes against the first form of this fix.
Another ran this form beside 898926de: the cases of CL100 to CL102, 1,101 random files with spaces, tabs and hexadecimal digits, and racing runs that were killed. That found CL103 and CL105, and nothing else.
