# RE12. A renewal that was killed left a key and a certificate that did not match

## How it showed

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
