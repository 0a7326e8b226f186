# SE21. A signed instruction could be sent again, or held back, for as long as its node ran

## How it showed

**Found by** an independent review of [SE7](se7-nodes-are-shown-the-operators-token.md).

An independent review of [SE7's fix](se7-nodes-are-shown-the-operators-token.md) signed a drain, had it carried out, undid it, and sent the same bytes again.
The node was drained again. The same would hold for the last resort, which can lose payments. A machine with [an old certificate of that name](se19-certificates-cannot-be-revoked.md)
can record such an instruction. One that lay in the socket of a paused node was also good whenever that woke.

## Cause

A node chose one challenge when it started, and kept it.

## Fix

A challenge is good for one instruction, and for a minute by the node's own clock of elapsed time. It is given out for half of that, so a signer always has 30 s.
Only time or a good signature ends a challenge, so a stolen token cannot use them up. The Rust client signs again if another instruction came first.
The list of instructions now names every kind of request, so a new one does not compile until somebody has decided whether it needs a signature.

## Cost

Instructions that race at one node take a further round trip each. A program that signs by itself must ask for a challenge each time.

## Review

A second independent review read the fix, and found no way to starve an instruction. A token without the scope `operate` is refused before the challenge is looked at, one without
its key cannot use a challenge up, and a signer loses a round only to an instruction that passed the check. `kedge status` needs no challenge.

## Tests

- `an_instruction_that_was_recorded_cannot_be_sent_again`
- `a_challenge_is_good_for_at_least_half_a_minute_and_at_most_a_whole_one`
- `instructions_that_race_for_one_challenge_are_all_carried_out`
