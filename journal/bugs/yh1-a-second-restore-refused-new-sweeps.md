# YH1. A second restore refused new sweeps again

**Found by** a tester of [YF3's fix](yf3-new-sweeps-were-refused-as-lost.md).

## How it showed

A lost sweep was made again by the manual, and new sweeps were paid. That ledger was then backed up whole and restored. New sweeps got the `effect` `lost` once more.

## Cause

The second restore took over the first one's count of lost payments. Tellers set that against the payer's statement, which begins anew at each restore.

## Fix

A backup of a restored ledger notes each payment that has the terms of a lost one, and the next restore takes those off the count. If the first restore is more than a key window old, the lists cannot show them, and no count is taken over.

To take over no count at all was simpler. But a sweep that was still owed at the second restore would then take later money.

## Cost

Such a backup reads `old-keys.bin` once. If that has lost payments, it hashes the terms of each listed payment, and has 49 more bytes for each that is like a lost one.

A backup that lacks that file, or its keys, notes none. The refusal then ends as after a first restore, for example with one key that has the prefix for each lost payment.

## Tests

- `a_second_restore_takes_a_sweep_for_a_lost_one_only_if_that_was_not_made_again`
- `a_lost_payment_is_taken_over_until_it_is_made_again_or_a_key_window_has_passed`
