# UI1. A relay that was killed while it saved forgot how far its other accounts were

## How it showed

**Found by** an independent test of the fixes to clients. One account's event had been refused until it was pruned. After a `kill -9` during a save, the endpoint was disabled at every start.

## Cause

Each save wrote the cursor, even with the same line, and that voids `NAME.ahead` until it is written too. The relay then fell back to the cursor, which was pruned.

## Fix

While some account is behind, a cursor that has not moved is left alone, so such a save is one rename. Every save still writes a file, so a start finds a folder that cannot be written. The gap remains when the hindmost account moves on. A crash in it repeats events, and stops the endpoint only if a second account has also waited until its events were pruned.

## Test

`a_save_that_is_cut_short_keeps_the_other_accounts_ahead_of_one_that_waits`.
