# RE31. The runbook could be read to strike out the payment that had won a nonce

## How it showed

**Found by** an independent tester, on real processes, while testing [RE29](re29-cancelled-and-signed-again.md).

Two payments raced for nonce 12/0 after a backup. One was paid, and the other exited 4. The operator's list had 12/0, and the owner's books showed 12/0 as having lost its nonce.
An owner that struck it out, "even if that is on your list", left the winner unpaid. Read that way, the page left wrong balances after each of eight random loads.

## Cause

The list goes by payer and nonce. A payment that lost its nonce is in no feed, so what the list has under that nonce is always the winner, whose terms may be the same. The words came with RE29's fix.

## Fix

[The steps](../../docs/operating/restoring.md) keep those words for what was declined or returned, and say that the winner stays.

## Cost

None.

## Tests

`the_runbook_keeps_the_payment_that_took_a_nonce_from_another` leaves the payee unpaid with the old page. Its only hold on the page is one phrase.
