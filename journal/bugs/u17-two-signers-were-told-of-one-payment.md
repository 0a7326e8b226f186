# U17, TE1. Two signers are told of one payment

**Open.** A fix was tried, and undone.

## How it showed

**Found by** a review of the journal and the known issues. Two processes signed identical transfers with `client.sign`. Both heard `credited`, and one payment was made.

## Cause

Identical unsalted orders are one order.

## What failed

Commit 13218973 had `sign` salt a single transfer with no reference. An independent test of that fix (TE1) showed that a saved transfer could then not be signed again after a restart, as the manual promises. Followed by `sign_salted`, it was even paid twice. That is worse, so the salt is gone, and the two tests that the commit had loosened are as they were.

A second signer and a restarted one send the same bytes, so no rule can answer them differently. `replayed` tells either that the order had come before, and `sign_salted` and wallets keep payments apart.
