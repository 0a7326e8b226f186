# CT1. A shifted row was paid

## How it showed

**Found by** an independent test of connectors. A file that LibreOffice had saved paid a staff number as its amount.

## Cause

The header's blank last cells counted as columns.

## Fix

Text beyond the last named column is refused, and so is a cell that looks cut from the one before.

## Tests

`a_row_that_a_stray_separator_has_shifted_is_refused`.
