# SE18. A node that is cut off takes a revoked token

**This bug is open.**

## How it showed

A verifier was down while a token was revoked, and came back when no other node was up. It answered that token.

## Cause

A node learns of revocations from its peers, and cannot tell having none from not having heard.

## What was tried

No fix was built, because we know of no sound one. A node could turn every token away unless it has lately heard from the main shard. But then a stopped
main shard would stop all reads, and `kedge switched-off` and the last resort could not reach the nodes that they are for, which have no majority.
Tokens that expire would shorten the time, but would make those commands depend on clocks.

It is narrower than it was. A node needed a path to the main shard within its own committee, and now any node that it reaches will do
([SE31](bug-se31-revocations-were-not-relayed.md)). A node that is not admitted asks the main shard about each token ([ED5](bug-ed5-prepared-nodes.md)).
To do that at every node that has just started would pass the test below, but would hide the metrics of a member that waits after a power cut, which its alerts need.

`kedge revoke` fails, and names each node that has not confirmed. A token without its key [cannot instruct](bug-se7-nodes-are-shown-the-operators-token.md) such a node.

## Tests

`a_node_that_is_cut_off_turns_a_revoked_token_away` is expected to fail.
