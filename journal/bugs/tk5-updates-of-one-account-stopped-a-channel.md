# TK5. Repeated updates of one account stopped every credit of a channel

## How it showed

**Found by** an independent test of the fixes.

An open account was sent `{"closed": false}` ten times a second, and was paid from another shard. A payment between two other accounts in that channel got 504 after 60 s.

## Cause

[R5's fix](r5-a-final-payment-came-back.md) held a bundle back while any of its payees had a reopening that was not final. Every such update counted as one, so there always was a newer one.

## Fix

No bundle waits for an opening. The credit is made, and only the answer about its own ticket waits, for the block of the opening that came before it. Later updates cannot move that block. An update of an account that is open is no reopening.

At first every read said that such a receipt had not arrived. The simulator called that stale in one seed of 70, since a statement shows the credit. So only waits lag. A read of the receipt is refused as not yet, and a read of many says that it has arrived, without its end.

Counting only true reopenings would not have been enough, since closing and reopening in turn does the same.

## Cost

A balance or a statement that includes unfinal blocks can show a credit while a read of its payment still waits.

## Tests

- `a_credit_is_told_once_its_payees_opening_is_final_and_holds_up_no_other`
- `a_credit_is_told_once_its_payees_reopening_is_final_however_many_follow`
- `reopening_an_account_that_is_open_delays_no_credit`
