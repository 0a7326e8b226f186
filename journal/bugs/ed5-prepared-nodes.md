# ED5. A node that waits to be admitted never hears of a revocation

## How it showed

**Found by** an independent review of 38db579.

While any prepared node ran, `kedge revoke 12` exited 1 and called that node cut off. Running it again did not help. The node gave its status and its metrics to the revoked token.

## Cause

Nobody sends the roster to a node that is not in it, and `revoke` waited for every node of the cluster file.

## Fix

`revoke` waits only for the nodes of the roster.

A node that is not in its own roster asks the main shard for the roster before it answers a question, with the caller's own token. So the main shard refuses
a revoked token for it, the operator's too, and a good token brings it every revocation. Taking only tokens that can operate would have left a revoked operator in.

## Cost

Each status or scrape of such a node is also two calls to the main shard. It gives neither while it cannot reach that, and says why.

## Tests

- `a_revocation_succeeds_while_a_prepared_node_waits_to_be_admitted`
- `a_prepared_node_refuses_a_revoked_token`
- `a_prepared_node_refuses_a_revoked_operators_token_and_takes_a_good_readers`

## Review

An independent review read the change to `revoke`, and found nothing more. Another read the check with the main shard. `prepare` needs no status
of a prepared node, and `admit` needs the main shard anyway. While that is down, `kedge status` lists such a node as unreachable.
