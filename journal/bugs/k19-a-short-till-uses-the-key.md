# K19, R4 and RC1. A funded call was declined for good because its till was short

## How it showed

**Found by** readings of the code, and an independent record of the whole system under faults.

Racing limits, exchanges at a busy till that had just been swept, and an exchange whose resend was refused, all got a lasting `insufficient_funds`.

## Cause

The teller's read of a till reserves nothing, and the ledger took a till for any other payer.

## Fix

At level 4 a request is void if a till cannot do its part. The teller works out the need again, and brings the money anew ([350](../decisions/350-a-till-is-no-party.md)). Below level 4, a refused call leaves its money for the key's other attempts.

## Cost

K19 and R4 remain below level 4, as they were. The sweep of a busy till still sends some live money back, which costs that call a second payment in.

## Tests

`a_request_whose_till_is_short_keeps_its_key`, `below_level_4_a_refused_resend_leaves_the_first_attempts_money_in_the_till`, `a_markets_calls_each_happen_once_and_leave_no_money_in_tills_at_level_4`
