# ZF3. A run paid all its equal lines, and reported some as declined

## How it showed

**Found by** a tester who followed another's lead.

One batch of 1,500 equal lines was declined. The results had 256 lines left, and the payee had been paid 1,500 times.

## Cause

Equal lines were only counted. The next batch's payments went to the declined lines, so its own lines were sent again.

## Fix

The sender says which line each payment of its batch is for. A later run gives payments to lines by their references, and counts only what is left.

## Cost

None.

## Tests

- `equal_lines_are_reported_as_each_has_ended`
