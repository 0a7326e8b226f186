# RE41. A second restore passes over a payment that was still owed from the first

**This bug is open.**

## How it showed

**Found by** an independent tester, on real processes, while testing [RE37](bug-re37-an-unknown-end-paid-twice.md).

After a restore, a lost payment was signed again, and declined, because the lost payment that brought its funds had not been signed yet. The new ledger was backed up, lost and restored too.
[Step 6](../docs/runbook.md#restoring) did not list the payment, and says that no other may be signed again. Its payee stayed unpaid in three runs of three. When the funds came first, it was paid.

## Cause

Step 7 of the first restore calls the payment still owed. Step 6 of the second goes by its nonce, which the decline has used, and leaves out whatever was declined.

## What was tried

Nothing. Step 6 could carry over what is unpaid on the first list, but must then tell it from a payment of unknown end that the second backup holds.

## Cost

None.

## Tests

`the_runbook_makes_a_payment_that_was_still_owed_at_a_second_restore` is expected to fail. It applies step 6's rule of nonces, and does not read the page.
