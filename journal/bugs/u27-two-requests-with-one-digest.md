# U27. Another request with the same digest got a replay

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced.

One core found two holds with one digest in 10 s. The second got 200 in place of 409.

## Cause

Only a digest of 48 or 64 bits was compared.

## Fix

A replay is also held against the request in its block (`teller/likeness.rs`). Two members must agree before it is refused.

A wider digest was rejected. It would change every request, record and index row, and would not cover the keys of the last week.

## Cost

The resend of a plain transfer now reads a block. If that takes over a second, each leg is held against its debit for up to a second more. Members have those in their indexes, so resends outlast an outage of the object store. A block does not show an exchange's dealer, a hold's lifetime to within a minute, a capture's deadline past its hold's end, what the capture of an ended hold asked for, or whether an amount was given or was all that was left. All but the last are now in a [fingerprint](../decisions/342-fingerprints.md), which makes 112 bits with the digest. For the last, a refund of an amount has one bit of its digest changed if that would be the digest of the same refund of all that is left. The block shows all their other terms. One in 2^48 of an earlier release's refunds would get 409 if it were resent.

Two cases are left to the digest:

- A request from before fingerprints. The two requests leave the same bytes, and one needs 200 and the other 409.
- A plain transfer whose block is in a store that is down, if it was declined, or if only its metadata or deadline differs. No debit shows those. A fingerprint on every transfer would, but doubles the index of keys, and was not built.

The digest also decides if the debits do not come in time, or if a split has the digest of a single payment.

The true resend of a split got no outcome while its block could not be read, since only the block showed its legs. It now takes them from the same debits.

The comparison with debits at first failed three of the teller's tests. Their scripted member refused to give a block, as one with an incomplete history does, but stayed silent when asked for a record. It now refuses that too, as such a node does. No assertion changed.

## Tests

`another_request_with_the_same_digest_is_no_replay_if_two_members_say_so`

`two_holds_with_one_digest_are_told_apart`

`a_capture_of_another_amount_with_the_same_digest_is_no_replay`

`a_refund_of_another_amount_with_the_same_digest_is_no_replay`

`another_change_of_an_account_with_the_same_digest_is_no_replay`

`an_exchange_with_another_dealer_and_the_same_digest_is_no_replay`

`a_hold_is_signed_with_a_fingerprint_and_a_payment_to_a_name_is_from_level_4`

`a_refund_of_all_that_is_left_is_told_from_one_of_an_amount_with_the_same_hash` uses a hash with a built-in pair, since a true one takes 2^48 tries. It replaces an expected failure that no fix could have passed: the request that it wanted refused was byte for byte a true refund of all that is left.

`another_payment_with_the_same_digest_is_told_by_its_debits_while_its_block_cannot_be_read`

`a_resent_split_is_followed_to_each_legs_end_while_its_block_cannot_be_read`

`a_resend_is_held_against_its_debits_while_the_store_is_down`

## The end of it

[Decision 452](../decisions/452-a-keys-row.md) gave rows a 128-bit hash. A row with a short digest now gets no answer without its block, so the comparison with debits, the refund's changed bit and their tests are gone.

`other_metadata_with_the_same_digest_is_no_replay_while_its_block_cannot_be_read` and `a_call_that_shares_only_its_short_digest_with_a_rows_is_no_replay` pass.
