# RE32. Lost payments that were signed again out of order waited for each other for good

## How it showed

**Found by** an independent tester, on real processes, while testing [RE30](re30-signed-again-too-early.md).

Account 1 had 1,000,000, and account 2 nothing. After a backup, 1 paid 2 all of it, 2 paid 600,000 back, and 1 paid that to 3. After the restore, the last was signed first.
The other two were then declined at every try, and account 2 stayed 400,000 short. In three random loads of eight, from 7 to 32 payments were stuck in this way, though each payer tried its own in order and only went on past a decline.

## Cause

The steps said to sign a declined payment anew once its funds are there, and let the payer's later payments spend those funds meanwhile. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) have each payer keep the order of its old nonces, and wait at a payment that lacks funds. Payers need no order among themselves:
the oldest payment that is still owed has had every credit that it had in the old ledger, and no later debit. Each of the eight loads then ended with the old ledger's balances.

## Cost

A payer's new payments wait for its lost ones, and so for the owners that owe it their funds.
A payment of which nobody knows the end is signed again too. If the old ledger had declined or returned it, that payer can run short, which is [RE34](re34-an-unknown-end-took-the-funds.md).

## Tests

`the_runbook_lets_no_later_payment_spend_the_funds_of_an_earlier_one` leaves two payments owed with the old page. Its only hold on the page is one phrase.

## Review

An independent tester killed one or two of three shards in the middle of two random loads, and followed the steps. None of 236 lost payments was missed or paid twice. With commands killed too, it found RE34.
