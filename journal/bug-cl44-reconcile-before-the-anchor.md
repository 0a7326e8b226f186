# CL44. `kedge reconcile` judged a ledger by a height that lacked its last payments

## How it showed

With slow proofs, `kedge reconcile` was run just after a payment was acknowledged. It said that the ledger was not what the outcomes imply, though it was.
A payment that the outcomes lack would likewise have passed unseen.

## Cause

It read the newest anchored height, which is behind what has been acknowledged. So did `kedge bench --check`, after a drain that had ended too soon.

## Fix

Both wait for a height that holds all that is acknowledged, with no receipt in flight, as `--check` did already before its run. If there is none in time, they say that the ledger is not at rest.

## Cost

Neither gives a verdict on a ledger that is in use or cannot anchor.

## Tests

`reconcile_goes_by_payments_that_are_acknowledged_and_not_yet_anchored`. The change to `--check` has no test of its own.

## Review
