# CL20. The example shop charged twice, charged what it could not ship, and charged after a cancellation

## How it showed

**Found by** an independent review of 38db579.

The same command, run from two folders, charged twice. The order `2027/17` was charged, and then every run died while shipping it.
And an order whose nonce had been cancelled was charged with the next one.

## Cause

The books were in the current folder. The name was first used as a file name after the charge. Every conflict led to a new nonce.

## Fix

The books are beside the key file. The name is checked before the charge. After a cancellation the order keeps its row, so every later
run finds the same cancellation, and charges nothing.

## Cost

An existing `shop.db` must be moved beside the key. A copy of the key in another folder is another shop, with books of its own.
A cancelled order must be billed again under a new name. [CL38](cl38-copies-of-the-shop-disagree.md) made that safe beside a copy of the key.

## Tests

- `test_the_same_command_charges_once_from_whichever_folder`
- `test_an_order_that_could_not_be_shipped_under_its_name_is_not_charged`
- `test_an_order_whose_nonce_was_cancelled_is_never_charged`

## Review

An independent review ran the shop with a copy of its key, which charged again. That became [CL30](cl30-a-copy-of-the-shops-key.md).
