# U17, TE1. Two signers are told of one payment

**Fixed** by [decision 480](../decisions/480-a-salt-that-is-saved.md), after two attempts had failed.

## How it showed

**Found by** a review of the journal and the known issues. Two processes signed identical transfers with `client.sign`. Both heard `credited`, and one payment was made.

## Cause

Identical unsalted orders are one order.

## What failed

Commit 13218973 had `sign` salt a single transfer with no reference. An independent test of that fix (TE1) showed that a saved transfer could then not be signed again after a restart, as the manual promises. Followed by `sign_salted`, it was even paid twice. That is worse, so the salt is gone, and the two tests that the commit had loosened are as they were.

The second design left `sign` alone. `submit` raised if the answer to an unsalted submission's first attempt was `replayed`. Of two racing signers only one then heard `credited`. But `test_a_resend_is_a_replay_and_another_salted_batch_is_a_conflict` and `test_a_salted_resend_does_not_call_unpaid_what_was_paid_without_the_salt` failed, since a program could no longer send its own transfer again. It was not committed.

## Why it was thought that no design could work

A process saves the transfer 1001/0 of 250 to account 2, signs it, submits it, and is told `credited`. Then:

1. It dies before it has noted that. It restarts on another machine, and signs and submits the saved transfer. The manual promises `credited`.
2. It lives. On another machine, a process that had read the same nonce signs and submits a payment of its own, with the same fields. It must not hear `credited`.

The later process gives `sign` equal arguments in both, has no other state, and finds the same ledger. So neither the client nor a node can answer the two differently. Only the caller knows which it is, and says so by calling `sign` or `sign_salted`.

That assumed that the saved transfer could hold no more than it did.

## Tests

`test_a_saved_transfer_is_a_replay_and_another_with_its_terms_is_not` and `test_a_transfer_with_no_salt_and_no_reference_is_neither_made_nor_told_of_a_salted_one`
