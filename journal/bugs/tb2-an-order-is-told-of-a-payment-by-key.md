# TB2. An order by nonce was told of an equal payment by key

## How it showed

**Found by** an independent test of clients.

A payment by key took the nonce of an unsalted order with the same terms. The order was told `credited`, though it never ran.

## Cause

Only the two records were compared.

## Fix

A member answers `conflict` if the record is a request's and has no reference. The client asks the same of an earlier home. With a reference, the two still count as one bill: Python's `transfer_for` follows a paid bill by sending its record as an order.

That part cannot be mended while 249b0461's `transfer_for` is to keep working. It and the misled signer send the same bytes to the same ledger, and need opposite answers. The expected failure asserts that the two signed orders are equal. Nor can a client tell them apart, since `transfer_for` gives a plain value, which may be saved or signed elsewhere. Told `conflict`, its caller asks again, as documented, and gets the same order for ever. A salt or a unique reference avoids the bug.

## Cost

One more read for such a resend after a move. If the leader has the record's row but cannot read its block, it answers as before. So does a client of an earlier version.

## Tests

`an_order_by_nonce_is_not_told_of_an_equal_payment_by_key`

`an_order_with_a_reference_is_not_told_of_an_equal_payment_by_key` is expected to fail.
