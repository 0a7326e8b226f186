# YH2 and YH3. Two faults in how restored ledgers find each other

**Found by** a tester of [X11's fix](x11-two-ledgers-from-one-backup.md), which caused the second.

## How they showed

- YH2: one backup was restored twice into one path, and the first folder was moved aside. The second bootstrap only warned, and both ledgers paid.
- YH3: a first restore was given up for a second. While that was switched off, `kedge bootstrap` was run in the first one's folder. It started nothing, but marked the second, whose members then exited.

## Cause

A ledger with a note counted as dealt with, though its folder could not be opened. And a bootstrap took its own ledger for the newest.

## Fix

A bootstrap refuses while another restored ledger's note leads nowhere. An ancestor's folder may have gone in the disaster, so that is still a warning.

A ledger's note lists those that its bootstrap has ended, and their own bootstraps refuse before they touch anything. That needs no object store.

## Cost

An operator who has deleted the folder of a first attempt must delete its note, and its mark in the old store, before a second can start.

## Tests

`test_a_ledger_whose_folder_has_moved_still_holds_up_a_second` and `test_the_bootstrap_of_a_replaced_ledger_stops_no_other`
