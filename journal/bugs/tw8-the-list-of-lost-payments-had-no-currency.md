# TW8. The list of lost payments had no currency

**Found by** a reading of `lost.csv`, and then by following the manual with it on a real ledger.

## How it showed

Two accounts in euros were opened after the backup, and one paid the other. The manual had them opened again "with their old owners", which gave them the first currency for good. Their payment was then taken as one in dollars, and declined only for lack of funds. The manual calls such a payment still owed, so it would have been paid in dollars later. A currency that was added after the backup was missing, and the manual did not say so.

## Cause

The list left the currency to the payer's account, which the new ledger may lack.

## Fix

`lost.csv` has each payment's currency, and `kedge pay --currency` refuses a payer that holds another. The manual has later currencies added again, and accounts opened in their own.

## Test

`the_restore_lists_each_lost_payments_currency_though_that_was_added_after_the_backup`
