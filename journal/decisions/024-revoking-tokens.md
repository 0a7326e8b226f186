# 024. Revoking tokens

## The problem

A token is the operator's signature over an id and a scope, so a node needs only the genesis to check one,
and issuing one tells nobody. The other side of that: a leaked token read every account for as long as the
ledger lived, and a leaked `operate` token could vouch for an old disk.

## The options

| | reaches every node | after an empty disk | the catch |
|---|---|---|---|
| tokens that expire | needs no news | holds | a wrong clock lets one in or shuts all out, and the leak lasts until then |
| a list in each node's folder | if the operator copies it to all 325 | holds | a node that was missed is never noticed |
| asking the main shard at each call | yes | holds | a stopped main shard would stop all reads |
| an amendment of the roster | by itself | see below | needs the main shard to revoke; there can be only 8,192 |

Only the last was built. The roster already reached every node with evidence, was kept on its disk, and had
an edition in each status. So a revocation is one more clause, and `kedge revoke` can name the nodes that
have not heard. A call costs a scan of the amendments, and a stream waits on them beside its work. Orders on
a stream cost nothing.

## An empty disk

We guessed that the roster's own gossip would do. But a member first compared editions 100 ms after its
start, and rejoining can take less. And it takes the operator's word for its disk while it is alone, which
is just when a stolen token does most harm.

So a member now greets its colleagues as it starts, and gives nothing but its status until two have shown
that they know no later edition. Those are three seats, of which at most two are damaged. It costs no
availability, because a member that cannot reach two colleagues has no majority either. Waiting for the main
shard instead would have broken P12. We also turned down trusting an edition that a peer names in its hello:
one liar could then shut any gateway.

At first a vouch that came before the two replies was refused, and a scripted test that vouches in the
instant of a start failed. Any other caller can go to a colleague, but only this member can be vouched for.
It is now held for half a second, and dropped if the edition has changed meanwhile.

## Figures

With `kedge dev --shards 4` under `peak` at 2,000 a second, five runs of `kedge revoke` each took 0.13 to
0.14 s, from the start of the command until all 25 nodes had confirmed. No payment failed.

## What is left

A node that is cut off takes the token until it is back. Refusing everybody whenever the main shard is
silent would close that, at the price of P12.

## Certificates

They used not to expire, so that no clock could cut a node off. But then renewing one took nothing from
whoever had copied the old. They now last two years, and are valid from 1975, so only a clock that is far
ahead matters. They cannot be revoked.
