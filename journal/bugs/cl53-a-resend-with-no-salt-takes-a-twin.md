# CL53. A resend with no salt takes another caller's identical payment for its own

## How it showed

**Found by** an independent review of [CL42](cl42-a-resend-beside-its-first-run.md).

`kedge pay 1 3 250` named nonce 0, and lost it to the same command on another machine. `kedge pay 1 3 250 --nonce 0`, which leaves out the salt against all advice, then exited 0.
Two callers had been told that they had paid, and the payee was paid once. A note on stderr says that any identical payment counts. A first run whose user chooses the nonce can meet the same.

## Cause

Only the salt tells two identical payments apart.

## Fix

A run with no salt that finds its payment already in the ledger prints the outcome, and exits 9. [Decision 085](../decisions/085-a-resend-with-no-salt.md) has the options.
The bug was first called impossible, on the argument that a resend with `--nonce` alone must succeed.

## Cost

A script that resends with `--nonce` alone must give `--salt`. Whoever has lost the salt asks `kedge payment`.

## Tests

`a_resend_with_no_salt_does_not_take_the_payment_of_a_twin_for_its_own` fails without the fix.

## Review

An independent review recorded this, which [CL29](cl29-resends-with-and-without-the-salt.md) and [CL42](cl42-a-resend-beside-its-first-run.md) had left.

A second review upheld the argument that it was impossible. The fix has had no independent review yet.
