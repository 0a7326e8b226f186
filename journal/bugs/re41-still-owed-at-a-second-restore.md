# RE41. A second restore passes over a payment that was still owed from the first

## How it showed

**Found by** an independent tester, on real processes, while testing [RE37](re37-an-unknown-end-paid-twice.md).

After a restore, a lost payment was signed again, and declined, because the lost payment that brought its funds had not been signed yet. The new ledger was backed up, lost and restored too.
[Step 6](../../docs/operating/restoring.md) did not list the payment, and said that no other may be signed again. Its payee stayed unpaid in three runs of three. When the funds came first, it was paid.

## Cause

Step 7 of the first restore calls the payment still owed. Step 6 of the second went by its last nonce, which the decline had used, and left out whatever was declined.
It judged a payment by one signing, as in [RE40](re40-one-payment-two-nonces.md) and [RE42](re42-a-newer-backup-after-an-older.md). The code was right.

## Fix

Restores make a tree of ledgers. A backup has what its own ledger had done by then, what that ledger began with, and nothing else. So one rule covers all three bugs:

> A payment is owed if some ledger may have paid it, and none of its signings took effect in the history that the backup descends from.
> A signing belongs to one ledger, and is judged only by the first export of the ledger that follows that one on the way to the backup.

A payment is signed again only if that history lacks it, so no history has it twice. [Restoring again](../../docs/operating/restoring.md#restoring-again) applies step 6 to each ledger by itself, and then puts the answers together.
A first restore goes as before.

The rule was tried in a random model before it was worded. The model is not kept. It had four accounts, chains and branches of restores, declines, returns, cancellations, files that were run again, and unknown ends with and without a nonce.
Each row is 20,000 histories, and counts those that went wrong.

| Rule | Restores | Paid twice | Skipped a confirmed payment |
|---|---|---|---|
| before RE19 | 1 | 0 | 975 |
| before RE29 | 1 | 1,446 | 0 |
| before RE37 | 1 | 1,256 | 0 |
| any nonce, as before RE40 | 2, in a chain | 379 | 734 |
| the last nonce, as after RE40 | 2, in a chain | 0 | 2,409 |
| the same | 2, from any backup | 117 | 2,515 |
| the new rule, but ignoring ledgers that were given up | 4, from any backup | 0 | 11,616 |
| the new rule, but taking an unknown end in the backup as paid | 4, from any backup | 0 | 642 |
| **the new rule** | 1, 2 or 5, in a chain or from any backup | 0 | 0 |

The order of signing was chosen in the same way. In 40,000 histories of four restores from any backup, the place of a payment's last confirmed signing left a confirmed payment waiting in 118, and that of its first signing in 14.
The place of its first *confirmed* signing did so in none. These counts leave out histories in which something was paid and nobody knew it, which is [RE34](re34-an-unknown-end-took-the-funds.md).

## Cost

Operators must keep the feeds, the first export and `settled.csv` of every restore, and owners must note the ledger of each signing.
If the backup holds a signing whose end nobody knows, a payment and a decline leave the same nonce. Its payer and payee must then settle it, even if another ledger had confirmed it.

## Tests

`the_runbook_makes_a_payment_that_was_still_owed_at_a_second_restore` is the first case, on real processes. It leaves the payee unpaid with the old page. Its only hold on the page is one phrase.

A script also followed the rule on real processes, through eight random histories of four restores each, with two shards, cancellations and 64 killed commands. Ten of the restores were from an earlier ledger's backup.
Of 244 payments, none was paid twice, and no confirmed one stayed unpaid. Eleven times one had to be settled, which the script did by what it had seen of the payee's balance.

## Review

An independent tester followed the page with a script of its own, on real processes, from the saved feeds, exports, `settled.csv` and payers' books. It ran nine histories of three restores each, onto one or two shards.
Backups were taken under load, shards were lost with their feeds, and 364 commands were killed. Five restores were from an earlier ledger's backup, and `settled.csv` had 37 receipts, five of them returned.
Each of 697 payments had a payee of its own, and no payer lacked funds. None was paid twice, and no confirmed one stayed unpaid. The page left 35 unpaid ones for payer and payee to settle, which the script did by the payee's balance.

The test fails with the old page, and makes the same final demand as its first form.
