# 730. Clients show a pass, and keep their token

## The problem

A node could use any token that it had been shown at every other node ([U26](../bugs/u26-a-node-can-use-its-callers-tokens.md)). [473](473-tokens-that-expire.md) bounded that for tokens from `kedge token`. The strongest ones, the operator's and the tellers', never expire, and were shown to every node at every call.

## The options

| Option | Outcome |
|---|---|
| Let the folders' tokens expire. | A ledger would stop on a day that nobody had noted, and a stolen node would still have a month. |
| Give each folder a key that the operator has signed, as `token_key` is. | Every cluster file, spare and healer needs a new field, and `token` would stop working for `curl`. |
| Have the client present a certificate in TLS. | It binds best and needs no clock. But a gateway shares one connection among its callers, a follower could not relay, and browsers ask the user for a certificate. |
| Bind to the node's name alone. | What a stolen machine had seen would work at its successor for ever. |
| Bind to the name and the time, and let a node tell a client the time. | A stolen node would name next year, and collect passes for it. |
| **Sign with the token itself, for one node and one minute, or for a random challenge.** | Chosen. No stored byte changes. |

A token is an Ed25519 signature `(R, s)`, and `s` is the secret of the key `R + H(R, A, M)A`, which a node can work out. So every token that exists is already a signing key. That is Galindo and Garcia's identity-based signature, and takes 30 lines on the curve library that the ledger has. A pass is checked by the ordinary Ed25519 check.

## What follows

- **Clocks never stop a call.** A node that finds a pass's date over five minutes off gives a random challenge, and the client asks again. With good clocks there is no further round trip.
- **A teller's link shows its pass once,** when it connects, so a keyed payment and its reads do no more work. A gRPC call has a header that is about 110 bytes longer, and looks at the clock. A client signs once a minute for each node that it calls. None of that was timed.
- **No node can ask for the token.** A fallback for old nodes would let any node pose as one. So the choice goes by the genesis and the token alone: passes are used if the ledger was founded at level 5, or the token is of version 2, which no older node takes anyway. An upgraded ledger's old tokens are sent as before, which keeps a roll as it was. Nodes have seen those, so they must be replaced in any case.
- **A gateway that is sent a token makes passes from it,** so only the first node sees it.
- **A token and its passes share one part of each limit.**

Nodes called others with their caller's token in three places, besides the `Ledger` service.

| Place | Now |
|---|---|
| A follower relays to its leader. | The client adds a second pass, with which that committee takes submissions and nothing else. |
| A node that is not admitted asks the main shard for revocations. | Main members give the roster for any node's pass. They cannot check another node's challenge, so its age is ignored. |
| A feed for readers of one currency looks up accounts. | The Rust client reads the whole feed, and leaves out the rest itself. |

## What is not fixed

`curl`, Prometheus, the console and Python's client for the nodes send the token. They call the `Ledger` service, where a node answers by asking other nodes for its caller. So that node must be able to use the credential elsewhere, whatever its form. Ending that means ending the service, or having those clients route to shards themselves. Their tokens expire after 30 days, as the link to the console that `kedge dev` prints now does.

## A node that is cut off (K34)

Passes do not help, since a revoked token still makes them. A node that hears from nobody cannot tell a revoked token from a good one, so it must refuse both or neither. Refusing both would end `kedge status`, the metrics and the last resort just when they are needed.

So the question is what such a node gives away. The documents said that it reads nothing without two other members, and that was wrong: probes, which read final payments by id, were answered by any member that had once been ready. They now wait for a leader like other reads, if the member has none. A teller's first look for a key still needs no leader, so that payments do not wait for an election.

## A wrong guess

The tests' proxy dropped the header `kedge-level`, so nodes behind it took Kedge's own client for a reader of one currency, and asked other nodes with its pass. One test failed for that, and the proxy now passes the header on.
