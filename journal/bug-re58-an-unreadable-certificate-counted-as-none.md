# RE58. A certificate that could not be read counted as generation 0

## How it showed

**Found by** an independent tester, by reading. A test then showed that `kedge renew` succeeded, and overwrote the file.

If the clock was ahead at a renewal, only the certificate in the operator's folder shows its generation ([SE42](bug-se42-a-renewal-that-replace-cannot-see.md)).
After a failed read of it, `kedge replace` could choose too low a generation, and so not revoke that certificate. `kedge renew` could erase the only trace of it.

## Cause

`Ledger::certified_generation` took every error for a missing file.

## Fix

Only "not found" means that. If the file cannot be read, or holds no certificate, both commands fail and name it.

## Cost

A damaged `certificate.pem` in the operator's folder must be put back or removed before that node is renewed or replaced.

## Tests

`a_certificate_that_cannot_be_read_is_not_taken_for_none`, in `crates/cli/tests/provision.rs`, fails without the fix.
