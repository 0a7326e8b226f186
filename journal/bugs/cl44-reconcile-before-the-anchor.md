# CL44. `kedge reconcile` judged a ledger by a height that lacked its last payments

## How it showed

**Found by** whom is not recorded.

With slow proofs, `kedge reconcile` was run just after a payment was acknowledged. It said that the ledger was not what the outcomes imply, though it was.
A payment that the outcomes lack would likewise have passed unseen.

## Cause

It read the newest anchored height, which is behind what has been acknowledged. So did `kedge bench --check`, after a drain that had ended too soon.

## Fix

Both wait for a height that holds all that is acknowledged, with no receipt in flight, as `--check` did already before its run. If there is none in time, they say that the ledger is not at rest.

## Cost

Neither gives a verdict on a ledger that is in use or cannot anchor.

## Tests

`reconcile_goes_by_payments_that_are_acknowledged_and_not_yet_anchored`, and `a_check_goes_by_payments_that_the_drain_did_not_see_anchored`.

## Review

An independent review added the test of `--check`. By reading, its new wait ends after 60 s and the last read, and the figures are printed all the same. It already refused a ledger in use before its run,
and `kedge bench` without the flag is unchanged.
