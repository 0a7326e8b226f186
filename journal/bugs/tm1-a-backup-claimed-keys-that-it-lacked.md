# TM1. A backup claimed keys that a signed loss had taken

## How it showed

**Found by** an independent test of the operator's tools.

All five archives lost a file, and the operator signed that loss. The next backup called its list of keys whole, and after the restore three resends paid again.

## Cause

A gap at the first block that the backup read was always taken for a key window that had moved on.

## Fix

The backup asks where the window begins now. It takes the keys of a gap within it [from the members' indexes](../decisions/313-keys-that-nothing-lists.md). If those lack them too, the restored ledger's tellers refuse every key that could be old.

The first fix only marked the list as partial. The restore warned, and a resend still paid twice.

## Cost

A new question, `list_keys`, and a second page read for each key at a restored ledger's tellers.

## Tests

- `a_key_that_outlasted_a_signed_loss_does_not_pay_again_after_a_restore`
- `a_key_that_no_index_has_either_does_not_pay_again_after_a_restore`
- `a_backup_that_lacks_the_first_blocks_of_the_key_window_does_not_claim_every_key`
