# MO6, U22 and MO5. A resend debited the dealer again, or was refused for good

## How it showed

**Found by** an independent test of holds, exchanges and limits.

An exchange that was sent again every 31 s never ended, and each resend took 110 more from the dealer. After 16 payments into its till, a key got `cannot_fund` for good.

## Cause

A timer decided whether money in a till was still the call's, and a key had 16 numbers for such payments.

## Fix

At level 4 the money is the call's until the ledger shows that leftovers have gone back from that till since. The numbers have no bound, and the last is found by doubling.

## Cost

A late resend makes a few more lookups. The timer remains below level 4.

## Tests

`a_late_resend_spends_what_it_brought`, `a_frozen_dealer_pays_no_resend_and_the_key_outlasts_any_number_of_refusals`
