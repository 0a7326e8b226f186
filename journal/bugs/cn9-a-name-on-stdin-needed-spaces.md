# CN9. A name on stdin needed spaces

## How it showed

**Found by** an independent test of clients. `@payroll,2,1250` was refused.

## Cause

The first character that was no digit was the separator.

## Fix

The separator is what follows the first word.

## Tests

`a_line_that_begins_with_a_name_takes_any_separator`.
