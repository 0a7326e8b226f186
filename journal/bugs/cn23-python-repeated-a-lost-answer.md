# CN23. Python's `submit` said `credited` of a lost payment, and sent nothing

## How it showed

**Found by** an independent test of clients.

After a rebuild, the same signed order was submitted again, as the manual says. No request left, and the payee had nothing.

## Cause

A submission's old answers ended the wait, though they were not final. They also outranked later ones.

## Fix

Each `submit` needs a new answer for every order that is not known to be final. Of two answers with different records, the later counts. A wallet whose last payment was lost takes that nonce for its next, where it used to leave a gap.

## Cost

One more request when a submission is repeated.

## Tests

- `test_each_submit_asks_again_until_the_answer_is_final`
- `test_a_lost_credit_is_not_reported_again`
- `test_a_wallet_takes_a_lost_nonce_and_does_not_send_the_lost_payment_again`
