# RE42. Giving up a restore for a newer backup misses one payment, and repeats another

## How it showed

**Found by** an independent tester, on real processes, while testing [RE40](re40-one-payment-two-nonces.md).

A ledger had two backups. The older was restored, and its lost payments were signed again. That ledger was then given up, and the newer backup was restored by [the steps](../../docs/operating/restoring.md).

- A confirmed payment came after both backups, with nonce 1. It was signed again with nonce 0, which a declined payment had used in the newer backup. Step 6 did not list it, and its payee stayed unpaid.
- The newer backup held a payment with nonce 0. It was signed again before its funds, declined, and signed anew with nonce 1. Step 6 listed it, and its payee was paid twice.

Both showed in two runs of two. When the newer backup was restored at once, every balance came back, in two runs of two.

RE40's wording caused the first case. By the wording before it, that payment was made once, and the other twice, in two runs of two.

## Cause

Step 6 compared the nonce with which a payment was last signed with the backup's next nonce. That means nothing if the nonce is from a ledger that branched off before the backup was taken. The code was right.

## Fix

[Restoring again](../../docs/operating/restoring.md#restoring-again) judges each signing in its own ledger, and counts all of a ledger that was given up as lost. A payment is signed again only if no ancestor of the new ledger holds it.
[RE41](re41-still-owed-at-a-second-restore.md) has the rule, and the model and the runs that checked it.

## Cost

That of RE41.

## Tests

Each is one of the two cases, on real processes. The only hold of each on the page is one phrase.

- `the_runbook_makes_a_lost_payment_when_a_restore_is_given_up_for_a_newer_backup` leaves the payee unpaid with the old page.
- `the_runbook_repeats_no_payment_when_a_restore_is_given_up_for_a_newer_backup` pays twice with the old page.

## Review

An independent tester saw both tests fail with the old page. The first makes the same final demand as its first form. Five restores in [RE41's review](re41-still-owed-at-a-second-restore.md#review) gave up a ledger.
