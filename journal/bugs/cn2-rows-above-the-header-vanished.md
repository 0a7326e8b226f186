# CN2. Rows above the header vanished

## How it showed

**Found by** an independent test of clients. A sorted file lost rows, with exit 0.

## Cause

A line with one number passed as a title.

## Fix

A title with a number in the column of amounts is refused.

## Tests

`a_row_above_the_header_is_refused_and_a_title_is_not`.
