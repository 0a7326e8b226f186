# RE34. After a restore, a payment of unknown end displaced payments that had been final

**Part of this bug is open.**

## How it showed

**Found by** an independent tester, on real processes, while testing [RE32](bug-re32-signed-again-out-of-order.md).

A command was killed before its owner learned that the payment was declined. The payer then paid 700, and its shard was lost. After the restore the first payment was declined at every try, and held back the 700 for good.
In eight random loads, 8% or 15% of the single commands were killed and never resent. After six of them, from 1 to 24 payments that had been confirmed were never made again.

## Cause

The steps gave such a payment its old place in the order. But it may never have had funds, so it either waited for ever or spent those of later payments. The code was right.

## Fix

[The steps](../docs/runbook.md#restoring) put it after its payer's other lost payments, unless the operator's list or its payee's books show it.
Six of those loads were restored that way too. Of 928 lost payments, no confirmed one was missed, and none was paid twice, whether or not payees kept books.

## Cost, and what is left

Such a payment may have been paid, on lost shards alone, to a payee whose books do not show it. Nothing can tell then, and it goes last too.
With no payee keeping books, two of the six loads each left one of these unpaid for lack of funds.
In a case made for it, that left RE32's ring of payers waiting, and a confirmed payment with it, which the old order would have paid. A loan to the payer, as the steps say, ended it with the old balances.

## Tests

`the_runbook_lets_no_payment_of_unknown_end_displace_one_that_was_paid` leaves the payee unpaid with the old page. Its only hold on the page is one phrase.

`the_runbook_makes_a_payment_of_unknown_end_that_was_paid_and_that_no_books_show` is expected to fail.

## Review

Another independent tester reran the first case and the ring, and wrote the expected failure. It restored three more random loads, each with and without payees' books. Of 726 lost payments, no confirmed one was missed, and none was paid twice.
With no books, one of unknown end stayed unpaid. With commands killed before the backup, it found [RE37](bug-re37-an-unknown-end-paid-twice.md).
