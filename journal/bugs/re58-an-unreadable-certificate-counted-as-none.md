# RE58. A certificate that could not be read counted as generation 0

**Fixed since.** A certificate that cannot be parsed now fails the command too, which closes what this file calls left. Its test passes.

## How it showed

**Found by** an independent tester, by reading. A test then showed that `kedge renew` succeeded, and overwrote the file.

If the clock was ahead at a renewal, only the certificate in the operator's folder shows its generation ([SE42](se42-a-renewal-that-replace-cannot-see.md)).
After a failed read of it, `kedge replace` could choose too low a generation, and so not revoke that certificate. `kedge renew` could erase the only trace of it.

## Cause

`Ledger::certified_generation` took every error for a missing file.

## Fix

Only "not found" means that. If the file cannot be read, or has no certificate in valid PEM, both commands fail and name it. Damage inside valid PEM still goes unnoticed: see the review.

## Cost

A damaged `certificate.pem` in the operator's folder must be put back or removed before that node is renewed or replaced.

## Tests

`a_certificate_that_cannot_be_read_is_not_taken_for_none`, in `crates/cli/tests/provision.rs`, fails without the fix.
`a_certificate_that_has_lost_a_line_is_not_taken_for_none` is expected to fail. No fix was built for that case.

## Review

An independent tester ran both commands against a running ledger. They worked with sound certificates, and from a copy of `operator/` alone. `renew` also worked from a copy older than
a growth, with a node that was only prepared, and with a certificate that had CRLF line ends or the authority's appended.

With an empty certificate, `replace` failed and changed no file. With one that was empty or cut short, a `renew` of all 15 nodes stopped at that node, after it had renewed and listed 8.
Both succeeded once the file was removed.

**What is left.** A file that is valid PEM, but whose content is no certificate, still counts as generation 0, because `kedge_client`'s `certified_generation` gives 0 for what it cannot parse.
With one line lost from a certificate of a future generation, `renew` succeeded and wrote a lower one, as it did before the fix. With the sound file it kept the generation.
That certificate was made by editing the `generation` file, in place of a clock that was ahead.
