# SE22. An instruction or an amendment that may have taken effect was said to have had none

## How it showed

**Found by** independent reviews of [SE5](se5-se17-a-revoked-token-goes-on.md) and [SE7](se7-nodes-are-shown-the-operators-token.md).

A node took a drain and did not answer in time, or died with it. The Rust client gave `Unreachable`, which promises that a call had no effect and never will.
An amendment that a main member was working on when its token was revoked ended as `Revoked`, which promises the same. A token that revokes itself is such a case.

## Cause

The client treated all that it sends by `Ask` as reads. For amendments it went by the last attempt alone.

## Fix

Once a signed instruction or an amendment has been sent, only the node's own refusal shows that it had no effect. All else is `Unknown`, as for a submission.
A node that cannot even be asked for its challenge is still `Unreachable`. An amendment ends as revoked only if every attempt was turned away.
`kedge drain`, `lead`, `proof-cost` and `bootstrap` say that the node may have carried the instruction out.

## Cost

None.

## Review

A second independent review read the fix, and found nothing to mend. `kedge switched-off` and `kedge last-resort` repeat their word after an unknown outcome, as they should.

## Tests

- `an_instruction_that_is_not_answered_in_time_is_unknown`
- `an_instruction_is_unknown_if_its_node_dies_with_it_and_unreachable_if_it_was_dead`
- `an_amendment_that_a_node_had_taken_before_the_revocation_is_not_called_refused`
