# UH2. A plain transfer from a till was credited to a closed account

## How it showed

**Found by** an independent check of the promises. A caller paid 5 into a till, and then from the till to an account on another shard that had long been closed. That was `credited`. From any other account it comes back.

## Cause

At level 4 every leg of a request was binding if a till paid any of them, and the lane might freeze. Every teller's lane may.

## Fix

`is_binding` names the two requests that need it: an exchange, and a payment back to the till's own source. This changes a rule of level 4.

## Test

`a_plain_payment_from_a_till_comes_back_from_a_closed_account`.
