# 473. Nodes' tokens expire

## The problem

Every node sees its callers' tokens, and could use one for ever ([U26](../bugs/u26-a-node-can-use-its-callers-tokens.md)). A node that is cut off also takes a revoked token for as long as it stays so (K34).

## The options

| Option | Outcome |
|---|---|
| Bind a token to its holder's key. | Not built. It alone would stop a node from reusing a token, but nodes pass callers' tokens on to other nodes, and `curl` could no longer call. |
| Have a node refuse all tokens once it has been cut off for some time. | Not built. Its status is most needed then. |
| Sign an expiry into the token. | Chosen. It needs no message, so it holds at a node that is cut off. |

## What follows

- An expiring token is version 2 of the format, and signs another format than a lasting one. So its expiry cannot be cut off, and tokens that exist keep their bytes.
- The gateway treats an expiry as a revocation, which already ends open calls and streams.
- A gateway remembered one caller for each grant, and shows that caller's token to other nodes. A token that was renewed under the same id would then have failed when the old one expired. Callers are now told apart by their expiry too.
- A node with a fast clock would refuse good tokens, and a client gives up at a token's error. So the Rust client passes over a node that calls a token expired while its own clock does not.
- The default is 30 days, as for tellers' tokens. The tokens that commands write into a ledger's own folders do not expire, since nothing would renew them.
