# CO26. Five equally old disks lose a payment that was not yet final

**This bug is open.**

## How it showed

**Found by** whom is not recorded.

A payment is acknowledged, and no word of it has left its shard. All five disks go back to just before it. The shard starts, serves, and
says that the payment was never made. There is no alarm.

## Cause

Only another committee can tell that five disks are old, and it knows only what has been anchored.

## What was tried

No fix is possible. Take a second run, in which power fails at the earlier moment and the payment is never sent. Every node of the ledger is
then in the same state in both runs, and the second must go on. To acknowledge only what another committee has logged would be to make
acknowledgement the same as finality, which a client can already ask for.

## Cost

The runbook forbids putting back the nodes' disks. A client that must survive even that waits for finality, as the Python client does by default (`test_by_default_a_credit_is_not_reported_until_it_is_final`).

## Review

An independent review read the argument, and it stands. It rests on acknowledging before any other committee has heard of the payment, which
is what an acknowledgement is.

## Tests

`five_equally_old_disks_lose_no_payment_that_was_not_yet_anchored` is expected to fail.
