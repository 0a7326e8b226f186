# U26. A node can use the tokens that it has seen, for ever

## How it showed

**Found by** a reading of the threat model.

A token that one node had been shown opened another node.

## Cause

A node's token is a bearer token, and had no expiry.

## Fix

The command, tellers, spares, the healer and the Rust client show each node [a pass](../decisions/730-passes.md), which only that node takes. `kedge token` gives tokens that expire, after 30 days by default ([473](../decisions/473-tokens-that-expire.md)). The samples use each node's own name, which was the other part of this bug.

## What is not fixed

In one history, a client calls a member, and later calls a main member with the same header, as the manual's `curl` line does. In the other, a thief on that member makes the second call. The main member gets the same bytes. So a token that is sent as it is can be reused until it expires.

## Tests

`nothing_that_a_node_is_shown_opens_another`, and the others in its file. `test_a_token_that_curl_has_shown_to_one_node_opens_no_other` is expected to fail.
