# MO11. A closed account was lent money, and a frozen dealer's exchange was paid

## How it showed

**Found by** an independent test of holds, exchanges and limits.

A closed account got a limit of 500 and spent it. An exchange that was sent again after its dealer's freeze was credited.

## Cause

`Limit` never asked whether the borrower was closed. The teller looked at the dealer's freeze only before it filled the till.

## Fix

The teller refuses both at every level, and at level 4 the ledger declines the loan too. It lets a request that also reopens the account pass, in whichever order: an independent test of the first fix found an earlier teller's such call declined (TH7).

## Cost

None.

## Tests

`a_closed_account_is_lent_nothing_and_still_repays`, `a_frozen_dealer_pays_no_resend_and_the_key_outlasts_any_number_of_refusals`
