# X13. Two senders of one unsalted order are both told of it

**Open.** It is the rest of [U17](u17-two-signers-were-told-of-one-payment.md).

## How it shows

**Found by** a review of the limits.

Two processes sign batches with the same payer, nonces, terms and references. Both hear `credited`, and each transfer is made once. Through the Rust pipeline or the `Node` service, the reference can also be blank.

## Cause

Only a batch of one transfer has a place for a salt. Without one, the two senders' bytes are equal, and so are those of one sender that has restarted.

## What was weighed

None of these was built.

| Way | Why not yet |
|---|---|
| Refuse every new order with no salt | It ends batches, and the transfers of `transfer_for`, whose callers are meant to share one payment. |
| A salt for a whole batch | A member would have to say which of several overlapping batches in a block took each nonce. That is a new answer between nodes, and the real fix. |
| Refuse a transfer with no salt and no reference at the leader, as `Pay` does | It closes only the blank case. The simulator's callers and most tests send such transfers. |

## Tests

- `test_two_senders_of_equal_batches_are_not_both_told_of_one_payment`, which is expected to fail
