# RE30. The runbook gave a lost payment one try, which could come before its funds

## How it showed

**Found by** an independent tester, on real processes, while testing [RE19](re19-credited-on-a-lost-shard.md).

After a backup, an account was paid, and paid that money on. Both payments were lost. The second was signed again first, and the new ledger declined it for lack of funds.
The runbook said to sign each again once, so its payee never had the money. The payer did see the decline.

## Cause

The steps gave no order, and owners sign when they like. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) say that a payment which the new ledger declines or returns is still owed, and is signed anew.
They also say how `--after-restore` goes with a `returned` line of `settled.csv`, whose nonce is below the one that the flag names.

## Cost

None.

## Tests

`the_runbook_makes_a_lost_payment_whose_funds_another_lost_payment_brings` leaves the payee unpaid with the old page. Its only hold on the page is one phrase.

## Review

An independent tester found that signing anew is not enough without an order ([RE32](re32-signed-again-out-of-order.md)), and that the words on the flag invited a whole file ([RE33](re33-a-whole-file-after-a-restore.md)).
