# ED5. A node that waits to be admitted never hears of a revocation

## How it showed

While any prepared node ran, `kedge revoke 12` exited 1 and called that node cut off. Running it again did not help. The node gave its status and its metrics to the revoked token.

## Cause

Nobody sends the roster to a node that is not in it, and `revoke` waited for every node of the cluster file.

## Fix

`revoke` waits only for the nodes of the roster.

**Half of this is open.** A prepared node still gives its own status and metrics to a revoked token, until it is admitted. It gives none of the ledger's data,
because the nodes that it forwards to refuse. Not yet tried: having such a node take only a token that can operate.

## Cost

None.

## Tests

- `a_revocation_succeeds_while_a_prepared_node_waits_to_be_admitted`
- `a_prepared_node_refuses_a_revoked_token`, which is expected to fail

## Review

An independent review read the change to `revoke`, and found nothing more.
