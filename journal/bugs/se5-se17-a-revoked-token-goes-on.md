# SE5, SE17. A revoked token went on acting, and on holding memory

## How it showed

**Found by** an independent review of 38db579 (SE5). Who found SE17 is not recorded.

A caller sent only a call's headers, waited until `kedge revoke` had succeeded, and sent the rest. It drained a node, and made a payment. The drain was
answered as refused (SE5). A revoked token's half-sent calls and unread replies kept their pages for as long as it stayed connected (SE17).

## Cause

A token was checked at the headers, and then only after the node had acted. Only streams watched for a revocation.

## Fix

The token is checked again when the message has come, when the call's turn has come, and while its orders wait for the check of their signatures.
Every open call ends when the node hears of the revocation. A read ends as revoked, and whatever may have had an effect ends as unknown.
HTTP/2 cannot take back a reply that is not read, so a connection that leaves one unread for `gateway.unread_ms` after that is closed. Other connections stay,
because a front door's connection carries many tokens.

## Cost

Each open call watches the roster. The time that this takes was not measured. A node that is cut off still [takes the token](se18-revoked-token-at-a-lone-node.md).

## Tests

- `an_instruction_that_arrives_after_its_tokens_revocation_is_not_carried_out`
- `a_payment_that_arrives_after_its_tokens_revocation_is_not_made`
- `what_a_token_has_waiting_when_it_is_revoked_never_reaches_the_shard`
- `a_revoked_token_keeps_no_memory_by_leaving_its_calls_open`
- The three in the gateway's `revocations.rs`

## Review

An independent review revoked a token under an amendment that was in progress, which was then called refused. That is [SE22](se22-instructions-called-unreachable.md), and is mended.
It read the other calls that have an effect, and found none.
