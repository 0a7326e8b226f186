# K13, CN13, U23, U59. A split number was paid

## How it showed

**Found by** a review of the journal and the known issues, and an independent test of clients. `1,2,1250,4999` and `1250,-` paid 1250. An import took `12,050` for 12.

## Cause

A row was judged by how other rows looked, and imports had no check.

## Fix

Each row is judged by itself, in `saved/amount.rs`. With commas, a number beside the amount now needs quotes or a total. An import's sums leave out the lines that it leaves alone, which has no test. `kedge payment` still exits 0 for a decline, since it is a read.

## Tests

`a_split_number_that_fills_a_missing_column_is_refused_whatever_other_lines_show`.
