# RE42. Giving up a restore for a newer backup misses one payment, and repeats another

**This bug is open.**

## How it showed

**Found by** an independent tester, on real processes, while testing [RE40](bug-re40-one-payment-two-nonces.md).

A ledger had two backups. The older was restored, and its lost payments were signed again. That ledger was then given up, and the newer backup was restored by [the steps](../docs/runbook.md#restoring).

- A confirmed payment came after both backups, with nonce 1. It was signed again with nonce 0, which a declined payment had used in the newer backup. Step 6 did not list it, and its payee stayed unpaid.
- The newer backup held a payment with nonce 0. It was signed again before its funds, declined, and signed anew with nonce 1. Step 6 listed it, and its payee was paid twice.

Both showed in two runs of two. When the newer backup was restored at once, every balance came back, in two runs of two.

RE40's wording caused the first case. By the wording before it, that payment was made once, and the other twice, in two runs of two.

## Cause

Step 6 compares the nonce with which a payment was last signed with the backup's next nonce. That means nothing if the nonce is from a ledger that branched off before the backup was taken.

## What was tried

Nothing. Step 6 could go by the last nonce in the backup's own ledger, and call a payment lost if it was made only in the ledger that was given up.
RE40's wording stays, since the one before it paid twice after an ordinary second restore, and also paid twice here.

## Cost

None.

## Tests

`the_runbook_makes_a_lost_payment_when_a_restore_is_given_up_for_a_newer_backup` is expected to fail. It applies step 6's rule of nonces, and does not read the page. The second case has no test of its own.
