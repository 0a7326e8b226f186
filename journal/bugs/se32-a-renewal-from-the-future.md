# SE32. `kedge replace` did not revoke a certificate that was renewed by a clock that was ahead

## How it showed

**Found by** an independent review of [SE19](se19-certificates-cannot-be-revoked.md).

An independent review of [SE19](se19-certificates-cannot-be-revoked.md) gave a node's folder the certificate that `kedge renew` leaves when its clock is ahead, and replaced the node.
The command said that the old certificate was revoked, and it was not.

## Cause

`renew` puts the time in a certificate as its generation. `replace` revoked those before its own time, and never looked at the old one.

## Fix

The new generation is also later than that of the certificate in the operator's folder. A renewal that another copy of the folder made is [SE42](se42-a-renewal-that-replace-cannot-see.md).

## Cost

None with right clocks.

## Tests

- `a_replacement_revokes_a_certificate_that_was_renewed_by_a_clock_that_was_ahead`
