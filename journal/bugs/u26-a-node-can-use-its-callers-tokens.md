# U26. A node can use the tokens that it has seen, for ever

## How it showed

**Found by** a reading of the threat model.

A token that one node had been shown opened another node.

## Cause

A node's token is a bearer token, and had no expiry.

## Why it is not fixed

In one history, a client calls a member, and a year later calls a main member with the same header, as the manual's `curl` line does. In the other, a thief on that member makes the second call. The main member gets the same bytes, and a released token is promised to go on working until it is revoked.

`kedge token` now gives tokens that expire, after 30 days by default ([473](../decisions/473-tokens-that-expire.md)). That bounds the harm, but no token is bound to its holder's key, and those that exist last until they are revoked. The samples now use each node's own name, which was the other part of this bug.

## Tests

`test_a_token_that_one_node_has_seen_opens_no_other` is expected to fail.
