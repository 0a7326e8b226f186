# CL15. `kedge relocate` moved a running node

## How it showed

**Found by** an independent review of 38db579.

With anything listening at the new address, the command exited 0 and said to start the node there. That would have made a twin.

## Cause

An answer at the new address was taken to mean that the node had moved already, and the check that it is stopped was skipped.

## Fix

The check is skipped only if the old and the new address are the same socket.

## Cost

None.

## Tests

`a_node_that_runs_is_not_relocated_to_where_something_else_listens`

## Review

An independent review read the fix, and found nothing.
