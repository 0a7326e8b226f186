# CL88. The salts of a batch of several transfers were passed over

## How it showed

**Found by** an independent tester, on real processes.

Two callers each sent the same two transfers over HTTP, with a salt of its own behind each transfer. Both were told `credited`, and the payee was paid for one of them.

## Cause

Only a batch of one transfer and its salt counts as salted. Any other was taken as a plain batch, and the documents did not say so.

## Fix

`Pay` refuses as malformed a batch that is not salted, and in which an order has the form of a salt for an earlier one. The `Node` service still takes it, since a caller there settles replays itself.
The Rust and Python clients make no such batch.

## Cost

Such a batch is refused.

## Tests

`test_a_batch_whose_salts_would_not_count_is_refused`, in `tests/web/test_api.py`, fails without the fix.
