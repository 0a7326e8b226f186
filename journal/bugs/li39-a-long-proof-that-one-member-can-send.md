# LI39. A long proof waits while only one prover reaches the verifiers

**This bug is open.** The fix of [SE25](se25-one-frame-passes-the-budget.md) brought it in.

## How it showed

**Found by** an independent review.

An independent review found it by reading. In a test, one member sends a verifier a proof of over 96 MiB three times, and it is never read.

## Cause

A verifier reads such a proof only once a second member has announced one of half its length. Until two provers have each reached the same verifiers, the block has no verdicts, and nothing later of its shard is final.
While three followers seem fit, it does not help that a drained member has a link. The leader counts since [LI33](li33-four-stuck-provers.md), for it proves any block that is overdue. No test has it do so with a long proof.

## What was tried

[LI38](li38-a-long-proof-with-one-prover.md) mends the cases in which the links are sound: drained followers, and a lone fellow prover that lies. For lost links these were weighed, and not built:

- Reading a member's proof once it has tried for long enough. A stolen member can wait too, so that undoes the rule.
- Having colleagues sign the length. That is a new message, for a case that no test here can build whole.
- Undoing the rule. The old bug was worse, so the rule stays:

| | without the rule | with it |
|---|---|---|
| it takes | one stolen member of any shard, at any time | a proof of over 96 MiB, longer than those verifiers have had borne out, while all provers but one are cut off from them |
| it hits | every verifier and main member, with 640 MiB for each stolen member. Where that kills them, no shard's blocks become final | one shard's finality |
| it ends | when the member is found and shut out | by itself, when a second prover has its links |

The first of these was later built, by reading a proof at its sender's second try. The expected failure then passed, and `a_long_proof_is_borne_out_neither_by_its_own_sender_nor_by_another_shard` failed, as foreseen. It was taken out.

An honest payer can make such a block, but cannot cut the links. Neither bug loses a payment or gives a wrong answer.

## Cost

Mend the links. The verifier logs each proof that it passes over.

## Tests

`a_long_proof_is_read_though_only_one_member_reaches_the_verifier` is expected to fail. It shows the verifier's part only. A fix would have to give that member a way to show that it is honest,
since `a_long_proof_is_borne_out_neither_by_its_own_sender_nor_by_another_shard` forbids taking its word.

## Review

The reviewer of LI38 wrote this.
