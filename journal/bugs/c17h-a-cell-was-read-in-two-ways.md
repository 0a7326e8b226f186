# C17h, OP1. A cell was read in two ways

## How it showed

**Found by** an independent test of connectors, and one of upgrades. `"12"50` paid 1250. The command of 9ce1192c paid a file again.

## Cause

The CSV library joins what follows a quote, and the two builds differ on a quote after a space.

## Fix

Both are refused in an unpaid line.

## Tests

`a_cell_that_programs_read_in_two_ways_is_refused`.
