# SE18. A node that is cut off takes a revoked token

## How it showed

**Found by** whom is not recorded. It was a known limit at 38db579.

A verifier was down while a token was revoked, and came back when no other node was up. It answered that token.

## Cause

A node learns of revocations from its peers, and cannot tell having none from not having heard.

## Fix

A node that is alone gives no account, history or evidence, and takes no payment: each of those needs three of its committee. It gives its status, its metrics, the roster and the map of buckets.
One that has started since it was cut off takes no instruction either. That left two ways to get something of value, and both are closed:

- **A node that its clients reach and its peers do not.** `kedge revoke` only watched it. The command now hands it the roster through the same port that a thief would use,
  with the new instruction `inform`. The node checks the roster as it would a peer's, and keeps it.
- **A follower that has just come back** answered reads before it had heard: [SE43](se43-a-follower-reads-before-it-has-heard.md).

The fixes of [SE31](se31-revocations-were-not-relayed.md) and [ED5](ed5-prepared-nodes.md) had narrowed it before.

**Some of this is open.** `kedge revoke` fails, and names each node that neither it nor any node that knows can reach. Until one of them does:

| Those nodes | give a revoked token |
|---|---|
| one or two of a committee, or a verifier | their status, metrics, roster and map. If they have not restarted, they take the instructions that its key signs |
| three or more of one shard | all that it could do there before, for as long as the shard can go on with no anchor |

A roster of more than about 30,000 revocations is too long for one request, and spreads only from node to node.

## What was tried

What is left cannot be mended. Such nodes see just what they would see if there were no revocation and the other machines were down. They can refuse the revoked token only by refusing every token then.
A stopped main shard would stop every shard, against P12, and a member that waits after a power cut would hide the status that says what it waits for. Tokens that expire would only shorten the time.

## Cost

One more kind of instruction. `kedge revoke` sends the roster to each node that answers and has not yet heard.

## Tests

- `a_revocation_reaches_nodes_that_only_their_clients_can_reach`
- `a_node_that_is_cut_off_turns_a_revoked_token_away` is expected to fail. It asks for the status of a verifier that nobody has told.

## Review

An independent review read `inform` at main members for false halts, and found none: it takes the same checks and the same path as a roster that any peer may send.
The hostile simulator had made room for it by drawing fewer amendments, and now draws as many as before. The argument about what is left holds, as long as P12 does.
