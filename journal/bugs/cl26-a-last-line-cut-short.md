# CL26. A last line that was cut short was paid as it stood

## How it showed

**Found by** independent reviews of [CL5](cl5-empty-fields.md) and [CL6](cl6-stray-quote.md).

`kedge pay --stdin` was given `1 2 70`, as a writer leaves it that dies within `1 2 7000`. It paid 70, and exited 0.
A file that ended `1,2,7000,ju` was paid, and then the whole file with `1,2,7000,june` was too. The payee got 14,000.

## Cause

The end of the input counted as the end of a line. What is left of an amount is another amount, and what is left of a reference is another reference.

## Fix

A last line with no line break is a bad line. `--stdin` stops there and names it, and `--file` sends nothing.

Input that is cut just after a line break cannot be told from shorter input. It pays only whole lines, and a file's later lines are paid by the next run.

## Cost

A file from a program that writes no last line break needs one added.

## Tests

- `a_last_line_that_may_have_been_cut_short_is_not_paid`
- `a_file_that_was_cut_short_and_is_then_paid_whole_pays_nobody_twice`

## Review

An independent review read the fix, and every page, script and check that feeds `--stdin` or `--file`. All end their last line. Lines that end in CRLF are read as before.
