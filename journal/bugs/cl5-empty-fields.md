# CL5. `pay --stdin` skipped empty fields, and paid the wrong account or amount

## How it showed

**Found by** an independent review of 38db579.

`1,,25,7001`, which has no payee, paid 7,001 to account 25. `1 2 1,000` paid 1. Each exited 0.

## Cause

A line was split at spaces, tabs and commas alike, and what was empty was dropped.

## Fix

A line has one kind of separator: tabs if it has any, else commas, else runs of spaces. An empty field then fails to parse.
`1,2,1,000` could be a thousand, or 1 with the reference `000`, so it is refused.

## Cost

A line that mixes separators is now bad. So is a line with commas or spaces whose amount is under 1,000 and whose reference is three digits: it needs tabs.
With spaces, a field that is left out makes another line that is just as good. `--file` has a header, and can tell.

## Tests

`an_empty_field_or_a_thousands_mark_does_not_shift_the_other_fields`

## Review

An independent review found that `1 2 1 000` paid 1, which is now refused too. It also mended a last line that is cut short, as [CL26](cl26-a-last-line-cut-short.md).

A second review read that change. No page or check gives a line that it now refuses.
