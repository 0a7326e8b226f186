# TB2. An order by nonce was told of an equal payment by key

## How it showed

**Found by** an independent test of clients.

A payment by key took the nonce of an unsalted order with the same terms. The order was told `credited`, though it never ran.

## Cause

Only the two records were compared.

## Fix

A member answers `conflict` if the record is a request's and has no reference. The client asks the same of an earlier home. With a reference, the two still count as one bill: Python's `transfer_for` follows a paid bill by sending its record as an order.

That part was left at first, since `transfer_for` and the misled signer sent the same bytes. [Decision 480](../decisions/480-a-salt-that-is-saved.md) ended it: such an order is a `lookalike`, and `transfer_for` follows it by reading.

## Cost

One more read for such a resend after a move. If the leader has the record's row but cannot read its block, it answers as before. So does a client of an earlier version.

## Tests

`an_order_by_nonce_is_not_told_of_an_equal_payment_by_key`

`test_a_payment_by_key_pays_a_bill_and_no_other_transfer_with_its_terms`
