# RE12. A renewal that was killed left a key and a certificate that did not match

## How it showed

**Found by** an independent review of [RE10](re10-folders-that-were-never-synced.md).

`kedge renew` was killed at each of its syncs. After one of them, the node's folder had the new `tls.key` and the old `certificate.pem`, and the node could not start from it.

## Cause

The two files were replaced one after the other.

## Fix

The new key is first written in front of the old one, then the certificate is replaced, and then the old key is dropped. Of the keys in `tls.key`, a node takes the one that belongs to its certificate.
So the folder is usable at every step. `kedge replace` writes the two in the same way.

## Cost

Two more syncs for each node. After an interruption, `tls.key` holds more than one key until the command is run again.

The operator still copies two files to the machine. A node that runs keeps its old pair until both have come, but one that is started in between refuses to run.

## Tests

- `a_renewal_that_is_killed_leaves_a_folder_that_its_node_starts_from`

## Review

An independent review killed `kedge renew` at each of its syncs. No file with a key was ever open to other users: `a_renewal_that_is_killed_shows_no_key_to_other_users`.
It read every use of `tls.key`. A node reads it through `Certificate::from_pem`, at a start and at a renewal, and no client needs it. Some tests and `review/` read it with other libraries, but never after an interrupted run.

A run that ends leaves only the new key in `tls.key`. But one that is killed can leave a draft named `.tmp…` with the old key, which no later run removes. It is as private as the `tls.key` beside it, and can be deleted.
With the fix taken out, its test fails.
