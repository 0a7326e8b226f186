# LD2. After a restore and a rebuild, a lost hold's id captured another hold

## How it showed

**Found by** an independent test of other reports' leads.

A ledger that had had three sets of new keys was restored. A rebuild later lost a hold of 100, and the next hold, of 900, got its id.

## Cause

A restored ledger counts its renewals from 0, and keeps the old ledger's ended holds. A leader used any ended slot in its range again, and ranges are nested. So one slot was dealt both before and after the rebuild.

## Fix

A leader uses an ended slot again only within the run of slots that has been dealt from the start of its range.

## Cost

The ended holds of a restored ledger may never be used again.

## Tests

- `an_ended_hold_of_a_restored_ledger_is_not_dealt_both_before_and_after_a_rebuild`
