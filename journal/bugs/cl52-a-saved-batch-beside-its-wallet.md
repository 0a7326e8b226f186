# CL52. A saved batch was called a conflict while its wallet went on to pay

## How it showed

**Found by** whom is not recorded.

A Rust wallet [saved its batch](cl48-a-wallet-that-dies.md), and another caller took the nonce. A second process took the first for dead, sent the saved batch, and heard of the conflict,
which says that paying again is safe. The wallet then paid with the next nonce. A wallet that was only refused also said that paying again was safe, though the saved batch could be paid.

## Cause

That of [CL42](cl42-a-resend-beside-its-first-run.md). The wallet handed a batch out, and went on as if it alone could send it.

## Fix

A payment that is saved has one batch. If it loses its nonce, it ends as a conflict or a lookalike. If it is refused, it ends unknown, and its nonce is unsettled.
A wallet that does not save is unchanged, since it hands out a batch only after its payment has ended.

## Cost

A program that saves must call `pay` again after a conflict. After a refusal it must resend or cancel, and it waits for the whole timeout and is not told the reason, even if that is its token.

## Tests

- `a_wallet_does_not_make_a_payment_whose_saved_batch_has_been_called_a_conflict`
- `a_wallet_does_not_call_a_payment_refused_whose_saved_batch_can_still_be_paid`

## Review

An independent review read the fix and ran its tests, and found no way for a saved payment to get a second batch, or to be called refused.
