# RE49. A restored ledger did not start on a machine that had been a replacement

## How it showed

**Found by** an independent tester, on real processes.

A ledger was restored onto its own machines, with the new folders copied over the old. One machine had been made by `kedge replace`. `kedge bootstrap` failed with
"the certificate is for an earlier machine", and the `kedge renew` that it advised changed nothing. The whole new ledger stayed down.

## Cause

Only a replacement's folder had a `generation` file, so the copy left the old ledger's in place. The node claimed that generation with a certificate for generation 0.

## Fix

`init`, `restore` and `prepare` write the file too, with 0 in it.

## Cost

One more small file for each node. If a seat's first folder is copied whole over a later machine of the same ledger, it now takes that machine's generation back too.
That machine then needs its own folder again.

## Tests

- `a_new_folder_that_is_copied_over_a_replacements_leaves_none_of_its_generation`

## Review

An independent tester reran the case on real processes, and the restored ledger started. The test fails on the program from before the fix.
`renew` and `prepare` left a replacement's number alone in the copy that made it. A replaced machine that was given a 0 and a good certificate stayed fenced.
A folder from an older copy did lower a replacement's generation, which was [RE50](re50-an-old-folder-takes-a-generation-back.md).
