# SE20. Any node could pose as any other to the Python client

## How it showed

**Found by** whom is not recorded.

A cluster file listed one node's address under another's name, and the Python client took its answers. So a verifier with a place on the network could
answer for every node.

## Cause

The client asked TLS for `kedge.internal`, which every node's certificate names.

## Fix

It asks for the name under which the node is listed. An address that is listed under something other than a node's name, such as a load balancer's,
may still lead to any node.

## Cost

A cluster file whose names do not match its addresses no longer works. Callers that choose `kedge.internal`, as the sample settings for Prometheus do, still
trust every node. The Python client also still uses any node that its file lists as a front door, so leave out those that it should not trust.

## Tests

- `test_a_node_is_believed_only_under_its_own_name`

## Review

An independent review read the fix, and found nothing beyond its stated cost.
