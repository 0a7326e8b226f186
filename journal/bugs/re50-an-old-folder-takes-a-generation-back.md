# RE50. A folder from an old copy takes a replacement's generation back to 0

The fix of [RE49](re49-a-generation-left-from-the-old-ledger.md) caused it. Nothing was lost.

## How it showed

**Found by** an independent tester, on real processes.

A member was replaced from one copy of the operator's folder. `kedge renew` was run from an older copy, and that copy's folder for the member was copied whole over the machine's.
The member ran on. At its next restart it exited, saying that its data folder belongs to another generation. With an empty data folder it said that it had been replaced.
It came back when its number was written into `generation` again.

The same steps did no harm before RE49's fix. Nor did they after it if only `tls.key` and `certificate.pem` were copied, as `renew` says, or if the folder was from the copy that ran `replace`.

## Cause

The older copy has a `generation` of 0 for that member, where it used to have no such file. `renew` learnt of the replacement, but mended only the certificate.

## Fix

`renew` removes that file when it holds 0 and the member is known to have been replaced. The same steps then left the member healthy, and RE49's case still passed.

## Cost

None. An old folder that has not been renewed since the replacement still carries its 0, beside a certificate that is no good for that machine either.

## Tests

`a_folder_that_an_old_copy_has_renewed_leaves_a_replacement_its_generation`, in `crates/cli/tests/grow.rs`, fails without the fix.

## Review

Another independent tester reran this case and RE49's on real processes, and both passed. The test fails without the fix.

A replaced machine stayed fenced with the renewed folder copied over it, and with no `generation` file. So did a new machine that was made from that folder. `replace` from the older copy then gave a later generation.
A ledger was restored with a topology that named a retired certificate, renewed, and copied over the old machines. `renew` left every 0 in place, and it started.

`renew` removes only a 0. A copy that made an earlier replacement keeps that one's number, so its folder must still not be copied whole over a later machine.
