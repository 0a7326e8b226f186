# RE50. A folder from an old copy takes a replacement's generation back to 0

**This bug is open.** The fix of [RE49](bug-re49-a-generation-left-from-the-old-ledger.md) caused it. RE49 was worse, since it kept a whole ledger down. Nothing is lost.

## How it showed

**Found by** an independent tester, on real processes.

A member was replaced from one copy of the operator's folder. `kedge renew` was run from an older copy, and that copy's folder for the member was copied whole over the machine's.
The member ran on. At its next restart it exited, saying that its data folder belongs to another generation. With an empty data folder it said that it had been replaced.
It came back when its number was written into `generation` again.

The same steps did no harm before RE49's fix. Nor do they now if only `tls.key` and `certificate.pem` are copied, as `renew` says, or if the folder is from the copy that ran `replace`.

## Cause

The older copy has a `generation` of 0 for that member, where it used to have no such file. `renew` learns of the replacement, but mends only the certificate.

## Fix

None has been made. `renew` could remove that file when it holds 0 and the member has been replaced.

## Tests

`a_folder_that_an_old_copy_has_renewed_leaves_a_replacement_its_generation`, in `crates/cli/tests/grow.rs`, is expected to fail.
