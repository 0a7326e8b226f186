# CO20. A named seat beside two old disks can lose a payment

## How it showed

**Found by** whom is not recorded.

A payment is on A, B and C. Power fails, A stays off, and B and C go back to before the payment. The operator names A, and the committee goes on without the payment.
If it was final, the committee halts. If it was not, no alarm is raised.

## Cause

The named seat held the only copy that was left, and an old disk does not show.

## What was tried

**This is open, and no rule can mend it.** B to E and the operator see just what they would if the payment had never been sent and no disk were damaged, and in
that case the committee must start. Committing on four disks would mend it, but would stop payments whenever two machines are down.
So a named seat counts as one of the two damaged seats, and only one may be named.

## Cost

None in the ledger. The Python client waits for finality by default, so it does not report a payment that can be lost in silence.

## Tests

Expected to fail: `a_named_seat_beside_two_old_disks_loses_no_entry`

## Review

An independent review read the argument, and it stands. The only other choice is never to start without a machine, which would make every dead machine a case for the last resort.
