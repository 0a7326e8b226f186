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
| A salt for a whole batch | A member would have to say which of several overlapping batches in a block took each nonce. That is a new answer between nodes. And the released manual promises that a transfer in a batch is known by its reference, so a program that makes its batch again after a restart would get `Lookalike` in place of its outcomes. |
| A salt after each transfer | The same, and a batch would hold half as many. |
| Refuse a transfer with no salt and no reference at the leader, as `Pay` does | It closes only the blank case. The simulator's callers and most tests send such transfers. |

The second sender makes just the calls that a restarted first one makes, which is promised its outcome. So no answer is right for both, unless the program saves more than it does today. One that does can sign each transfer by itself, with its salt.

## Tests

- `test_two_senders_of_equal_batches_are_not_both_told_of_one_payment`, which is expected to fail
