# MO3 and AN1. Changes of a limit kept the float's money in a till

## How it showed

**Found by** an independent test of holds, exchanges and limits.

Deposits from the float were declined while a limit was lowered. After two racing changes, money stayed in the till.

## Cause

The teller brought the whole new limit to the till, to narrow K19. A payment back was declined whole if a racing raise had lent part of it.

## Fix

At level 4 the teller brings only the difference, and nothing for an exchange whose customer cannot pay. It pays back as much as the till has.

## Cost

Both remain below level 4, where this would widen K19.

## Tests

`a_change_of_limit_takes_only_the_difference_from_the_float` and `limits_that_race_leave_nothing_in_the_till_whichever_comes_when`
