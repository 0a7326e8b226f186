# LD1. A bucket that had moved often could not pay from another region

## How it showed

**Found by** an independent test of earlier reports' leads.

After 16 moves, a teller that was 150 ms away got 503 for every payment.

## Cause

Asking the earlier homes took longer than a lookup lasts, and the search then began again.

## Fix

A task remembers the epoch before which every home has answered, and asks only the present home again.

## Cost

16 bytes for each task.

## Tests

`a_key_pays_though_its_earlier_homes_take_longer_than_a_lookup_lasts`
