# RE34. After a restore, a payment of unknown end displaced payments that had been final

**Part of this bug is open.**

## How it showed

**Found by** an independent tester, on real processes, while testing [RE32](re32-signed-again-out-of-order.md).

A command was killed before its owner learned that the payment was declined. The payer then paid 700, and its shard was lost. After the restore the first payment was declined at every try, and held back the 700 for good.
In eight random loads, 8% or 15% of the single commands were killed and never resent. After six of them, from 1 to 24 payments that had been confirmed were never made again.

## Cause

The steps gave such a payment its old place in the order. But it may never have had funds, so it either waited for ever or spent those of later payments. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) put it after its payer's other lost payments, unless the operator's list or its payee's books show it.
Six of those loads were restored that way too. Of 928 lost payments, no confirmed one was missed, and none was paid twice, whether or not payees kept books.

## Cost, and what is left

Such a payment may have been paid, on lost shards alone, to a payee whose books do not show it. Nothing can tell then, and it goes last too.
With no payee keeping books, two of the six loads each left one of these unpaid for lack of funds.
In a case made for it, that left RE32's ring of payers waiting, and a confirmed payment with it, which the old order would have paid. A loan to the payer, as the steps say, ended it with the old balances.

## A second attempt

Four orders were tried in [RE41's model](re41-still-owed-at-a-second-restore.md), each on 40,000 histories with one restore and three ends in ten unknown.

| A payment of unknown end | Histories that left a confirmed payment waiting |
|---|---|
| keeps its old place | 2,530 |
| has one try in its old place | 887 |
| goes last | 121 |
| goes last, unless all owners' payments, played through on paper, need it in its old place | 0 |

The steps now offer the last. At a first restore some such order exists, since the old ledger ran one, provided that each payment whose nonce nobody knows has been settled. But it takes every owner's books before anybody signs, and a search among the payments of unknown end.
It can also fail at a later restore, since a payer may have spent the same funds on other payments in between. With four restores it failed in 162 chains of 40,000, and in 361 histories with branches. In those, the owners had not signed in such an order at the earlier restores. So the loan stays in the steps.

## Why the rest cannot be fixed

Account 1 is empty at the backup. It then signs 100 to account 2 with nonce 1, and 100 to account 3 with nonce 2, and learns neither end. Account 4 pays it 100, which is confirmed. The shard is lost, and the payees keep no books.

- If the 100 arrived before both, account 2 was paid, and the other payment was declined.
- If it arrived between them, the first was declined, and account 3 was paid.

Both were run on real processes. The nonces, the restored balances and `settled.csv` were the same, and so is all that any owner knows. There are funds for only one payment, so any steps pay the wrong payee in one of the two.
Neither payment was confirmed to anybody. Both stay owed, and the second is made once its payer has the funds.

## Tests

`the_runbook_lets_no_payment_of_unknown_end_displace_one_that_was_paid` leaves the payee unpaid with the old page. Its only hold on the page is one phrase.

`the_runbook_makes_a_payment_of_unknown_end_that_was_paid_and_that_no_books_show` is the ring. It leaves the payers waiting if the page does not have them play it through.

`the_runbook_makes_the_one_of_two_payments_of_unknown_end_that_was_paid` is the second of those histories, and is expected to fail.

## Review

Another independent tester reran the first case and the ring, and wrote the ring's test. It restored three more random loads, each with and without payees' books. Of 726 lost payments, no confirmed one was missed, and none was paid twice.
With no books, one of unknown end stayed unpaid. With commands killed before the backup, it found [RE37](re37-an-unknown-end-paid-twice.md).

A third reran both histories above, and both used the same nonces and had nothing in flight. It agrees that no steps can tell which of the two was paid. The expected failure has only one history, so a rule that passed it would fail the other.
That argument does not cover confirmed payments that wait at a later restore of a chain. Whether an order on paper at every restore would prevent that was not tried.
The ring's test fails with the old page, and is stricter than its first form, since a payer now holds back its later payments.
