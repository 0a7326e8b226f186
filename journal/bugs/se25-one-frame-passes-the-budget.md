# SE25. One frame from a peer can be larger than a member's whole budget

**This bug is open** below level 4 ([K36](k36-two-liars-announce-long-proofs.md)), for two stolen members of one committee at a verifier. It is mended at a shard's members, and for one stolen member of each committee.

## How it showed

**Found by** an independent review of [SE11](se11-half-sent-frames.md).

A program had a member's certificate. A member's budget is 400 MB.

| it sent | the node grew by | and now grows by |
|---|--:|--:|
| a colleague 480 MiB of a frame of 640 | 500 MiB | 0 |
| a colleague whole segments of up to 250 MiB, for a block that was never made | 785 MiB | 221 MiB |
| a verifier three whole proofs of 250 MiB | 533 MiB | under 200 MiB, and 282 if a second member helps |
| a verifier 480 MiB of a frame of 640 | about 500 MiB | nothing of it, and 480 MiB if a second member helps |

## Cause

A message is read whole before it is decoded, and the protocol allows 640 MiB for the largest proofs. Every link for bulk was allowed that much. A gatherer kept 256 MiB of segments,
whatever its blocks were. A verifier copied each proof, and read its sender's next one while it still held the last.

## Fix

- Only a proof for a verifier may be longer than 96 MiB, which is enough for the largest block of the archive. A longer frame from a colleague is read and thrown away.
- Beyond 32 MiB, a gatherer keeps only as much of segments as the blocks that it has sealed can need: 2,560 bytes for each operation.
- A proof of over 32 MiB is not copied, and keeps its sender's turn until it has been judged or dropped.
- A verifier too throws away a proof of over 96 MiB, unless another member of the same committee has announced one of at least half its length (`ProofLengths`).
  A block that gets no verdicts is given to another prover, so a length that is really needed is borne out by the second attempt. No message changes.
  That needs [a second prover](li38-a-long-proof-with-one-prover.md), and one that [does not pass on a liar's length](se38-a-gatherer-vouches-for-a-liar.md).

## What was tried

What is left is that two stolen members of one committee bear each other out. Each can then make a verifier hold one proof of 640 MiB, and what that decodes to. So can one, if its shard
has really needed a proof of half that length since the verifier started. The main shard's members are verifiers too.

No lower limit is safe, even since [VA2](va2-dear-witness.md). A proof has up to 32 MiB of inputs, 30 MB of accounts, and a hash for each subtree beside them that is not empty. By calculation, a full block's hashes
are about 50 MB beside four million accounts that are numbered in sequence, and 120 MB beside 64 million. With the worst numbers there is one for each of 28 levels of 524,288 accounts, which is 470 MB.
An acknowledged block cannot be rebuilt, so a proof that no verifier takes would stop its shard for good. These were weighed, and not built:

- Asking for three members. The leader does not prove while three followers seem fit, so two that withhold their proofs would leave a long block with only two honest provers, for good.
- Bounding a block by its witness. That is known only after the seal, and a bound that holds for any numbers would make every block a quarter of the size or less.
- Spooling to the disk. The proof is still decoded whole, and a liar would fill a main member's disk instead of its memory.
- Asking for an endorsed header first. Every member has those, and a header does not say how large its block is. The depth of its records does not either, since a void order looks at an account and leaves no record.
- Putting the size in the header. That changes all evidence, and a liar could still show the header of any large block that its shard has ever made.
- One turn for all peers, which [was taken out](se11-half-sent-frames.md) because a slow peer then held up every other's proofs.

Proofs would have to travel and be checked in parts. Until then, give verifiers room for the largest proof, guard the nodes' folders, and open the peers' port to other nodes only.

## Cost

A segment of over 96 MiB never reaches its gatherer, so its block is proved whole after two timeouts. A verifier takes a member's large proofs one at a time.
`disk.answer_bytes` has no effect above 8 MiB.

A shard's first proof of over 96 MiB is made twice, and so is one that is over twice as long as any before it, or the first since a verifier started. Its block waits until the leader gives up on the first prover,
which takes at most three times the proof's cost and 3 s. Only a nearly full block beside millions of accounts has such a proof. The verifier logs what it passes over.
The block waits for as long as only one prover reaches the verifiers. [LI39](li39-a-long-proof-that-one-member-can-send.md) weighs that against this bug.

## Tests

- `a_half_sent_frame_of_a_colleague_holds_less_than_a_members_budget`
- `whole_segments_of_a_colleague_hold_less_than_a_members_budget`
- `a_gatherer_keeps_long_segments_only_for_blocks_that_can_need_them`
- `a_verifier_holds_one_large_proof_of_a_member_at_a_time`
- `a_segment_that_is_too_long_is_passed_over_and_costs_no_other_message`
- `a_verifier_holds_no_more_of_a_proof_than_its_block_can_need`
- `a_verifier_holds_no_whole_proof_whose_length_only_one_member_claims`
- `a_long_proof_is_borne_out_neither_by_its_own_sender_nor_by_another_shard`
- `a_proof_is_not_borne_out_by_one_of_less_than_half_its_length`

The last five were seen to fail with nothing passed over. Tests that need a verifier to read a long proof now have a second member bear it out first.

`a_verifier_gets_one_proof_after_another_that_is_too_long_for_a_colleague` and `the_largest_block_reaches_a_colleague_behind_a_full_answer_from_the_archive` guard the largest blocks against the fix.
`a_prover_that_cannot_reach_the_verifiers_loses_its_block_and_sits_out_until_it_can` shows the second attempt. Two real ledgers, with and without segments, were altered so that proofs of any length had to be borne out.
Their verifiers passed over 13 and 19 proofs, all payments were admitted, and the audits were clean. No block was built that really has a proof of over 96 MiB.

`two_members_cannot_make_a_verifier_hold_more_of_a_proof_than_their_blocks_can_need` is expected to fail.

## Review

An independent review found no honest message but a segment that can pass 96 MiB. A checkpoint's chunk has at most 64 MiB, and the archive's records travel in parts.
It ran a real ledger whose nodes were altered to pass over every segment. All 6,014 payments were credited, the slowest in 8.9 s, and the audit was clean.
`a_block_none_of_whose_segments_arrive_is_proved_whole` now shows that in the simulator. No block was built that really has so long a segment.

Two tests of [SE11](se11-half-sent-frames.md) had come to prove less, since a colleague passes over their frames. Each now has a sibling at a verifier:
`a_member_that_is_slow_with_a_large_proof_does_not_keep_another_waiting` fails if all peers share a turn, and `half_sent_proofs_of_a_member_hold_one_large_message_at_most` if there is none.

A second review attacked the rule that a long proof be borne out, by altering the simulator's verifiers to apply it to every proof and to forget at each restart. Of 310 random runs, 100 of them harsh,
two stalled for good. Both were [LI38](li38-a-long-proof-with-one-prover.md). It also found [SE38](se38-a-gatherer-vouches-for-a-liar.md). The four tests that now have a second member announce a length
keep their limits and workloads. A verifier remembers a stolen member's claim until it restarts, so restart the verifiers after replacing one.
