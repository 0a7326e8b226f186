# TL5 and TK3. The binding bit of an exchange's leg misled three readers

## How it showed

**Found by** two independent tests of earlier fixes.

A checker that was written from the manual refused true evidence. A file's line that such a leg had paid was refused as paid differently. An order with the leg's terms was told of a conflict.

## Cause

[K16](k16-an-exchange-pays-one-side.md)'s fix put a bit in the transfer. The manual did not have it, and readers compared whole transfers.

## Fix

`Record::order` gives the order without the bit, and a file compares legs. The manual has the bit.

## Tests

`a_binding_leg_reads_as_the_order_with_its_terms`, and `test_an_exchanges_leg_has_evidence_and_pays_a_files_line_as_any_payment_does`
