# SE7. Any node could instruct every other with the operator's token

## How it showed

**Found by** an independent review of 38db579.

A program with only a verifier's folder listened in its place. `kedge status` showed it the operator's token, with which it drained a member.
Any member could do the same, and that token now also allows the last resort, which can lose payments.

## Cause

A token is a bearer's secret, is shown to every node that is called, and was all that an instruction needed.

## Fix

An instruction also needs a signature by a key that no node is shown. The operator vouches for that key, for one token's id. The signature covers the
instruction, the node's name, and a random challenge of the node's. So it fails at any other node, even if the thief passes that
node's challenge off as its own, and at the thief's own successor. It needs no clock and no majority, so it works when the last resort is needed.

Showing verifiers only a `read` token was tried first, and taken out: it left members the operator's token. A token that holds its own key was
rejected, because `curl` and the Python client would show all of it.

## Cost

An instruction takes two round trips. An `operate` token in a cluster file without the operator's key needs a `token_key` beside it.
A node that is shown a token can still read with it, submit signed orders, and use up its share of the limits, until it is revoked.

## Tests

- `no_node_can_instruct_another_with_anything_that_it_is_shown`
- `a_signature_is_good_for_one_instruction_and_token_at_one_run_of_one_node`
- `a_token_and_its_key_instruct_nodes_without_the_operators_key_until_it_is_revoked`

## Review

An independent review sent a signed instruction again at the same node, which worked ([SE21](se21-a-recorded-instruction.md)), and found an unanswered one called
unreachable ([SE22](se22-instructions-called-unreachable.md)). Both are mended. It read that no instruction is missing from the list, and that the moves, openings and
amendments which a stolen member sees cannot take effect twice.
