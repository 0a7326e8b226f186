# RE29. The runbook had a cancelled payment signed again after a restore

## How it showed

**Found by** an independent tester, on real processes, while testing [RE19](re19-credited-on-a-lost-shard.md).

After a backup, one payment was cancelled, and another lost its nonce to another order. Their owners made both anew, as [the API's page](../../docs/integrating/paying-by-nonce.md) says.
The shard was then lost. By the runbook's steps, each owner found both attempts in its books and signed both again. The payees got 600 for 300, and 800 for 400.

## Cause

Owners apply the rule of nonces to their own books ([RE8](re8-payments-in-no-feed.md)), and left out only what was declined or returned.
Those books also hold payments that never got their nonce, which no feed does. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) have owners strike those out too.

## Cost

None.

## Tests

`the_runbook_passes_over_payments_that_never_got_their_nonce` pays twice with the old page. Its only hold on the page is one phrase.

## Review

An independent tester followed the steps after eight random loads of payments, cancellations, conflicts, declines, returns, openings, files and moves, with one or two of three shards lost.
No payment that had lost its nonce was paid twice. But the new words could be read to strike out the winner too, which is [RE31](re31-the-winner-struck-out.md).
