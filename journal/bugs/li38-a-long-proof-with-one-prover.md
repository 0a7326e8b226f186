# LI38. A long proof was never judged while the leader was its shard's only prover

## How it showed

**Found by** an independent review of [SE25](se25-one-frame-passes-the-budget.md).

An independent review of [SE25](se25-one-frame-passes-the-budget.md) altered the simulator's verifiers to treat every proof as long. In two random runs of 310, all four followers of a shard were drained.
Its leader sent its proof again and again, and nothing more of that shard became final.

## Cause

A verifier reads a proof of over 96 MiB only once a second member has sent as much. A follower that is drained, or finds itself slow, was given no proof, so there was no second member.

## Fix

When the leader's own proof of a block has 95 MiB or more, and every prover has failed with it, each follower that declines turns is given that block in turn (`Turns::second_opinion`).

## Cost

A drained member can be given such a proof, which D61 did not foresee. It is given no other. The leader cannot tell why there are no verdicts, so that also happens to a long proof while the verifiers are down.

A long proof still needs two provers that reach the verifiers, which is [LI39](li39-a-long-proof-that-one-member-can-send.md).

## Tests

- `a_long_proof_goes_past_a_drained_member_that_ignores_it`
- `a_long_proof_goes_to_drained_members_if_the_leaders_only_fellow_prover_lies`
- `drained_members_are_asked_for_no_proof_that_verifiers_read_from_one_member`
- `drained_members_are_given_no_proof_while_the_verifiers_cannot_be_reached`
- `a_drained_member_that_is_asked_for_a_proof_takes_it_to_the_verifiers`

The first three drive a leader's turns with a feigned proof. No block was built that really has so long a one.

## Review

An independent review found three faults in the first fix, and mended them. Each of the first four tests above fails with that fix.

- It gave drained members proofs of any length whenever the verifiers were out of reach, which broke D61 with no need.
- It did nothing if the leader had one fellow prover, and that one lied.
- A drained member that ignored its task was given it again for ever, and no other was asked.

The two random runs passed with the first fix. They were not repeated, since their verifiers were altered to pass over short proofs too.

A second review found that a change for LI32 let a stuck follower keep the drained ones from being asked, which was [LI40](li40-a-long-proof-beside-a-stuck-prover.md).
It also checked the fourth test, which replaced one that asked the opposite of a short proof. That one stood for a long proof, and showed that a drained member is asked, and that it then proves.
The first two tests show the asking. Nothing showed the proving any more, so the review added the fifth. No test has both in one running committee.

A third review read `second_opinion` again, beside a change of leader and drained members that stay silent, and found no fault. It ran no attack, and built no long proof.

A fourth drove a leader's turns through 504 mixes, before the fixes of LI32 and LI33: one, two or four blocks with feigned long proofs, one drained follower, and three that each were drained, honest, silent, stuck, lying or changeable.
In 488, the drained one or an honest one was asked for the oldest block within five minutes. In the other 16 all three lied or stuck, and the leader never proved that block itself.
