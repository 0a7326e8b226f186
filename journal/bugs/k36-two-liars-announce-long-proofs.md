# K36. Two members made every verifier hold 640 MiB each

## How it showed

**Found by** an earlier review, as what was left of SE25.

Two stolen members of an idle shard each announced a proof of 640 MiB, and so bore each other out.

## Cause

A verifier asked only for a second member. It could not ask for a third, because no more than two honest members may ever prove a block.

## Fix

A member need not prove a block to know how long its proof can be. At level 4, once a block of over 25,800 operations has waited a second for its anchor, every member tells the verifiers that bound, and again each second. A long proof now also takes the word of three members.

## Cost

One new message. Two liars can still use the length that a real block of their shard could have needed, until the verifier restarts. Below level 4 nothing has changed: a member of an earlier release says nothing, so two honest provers and two liars look the same.

## Tests

`two_members_cannot_make_a_verifier_hold_more_of_a_proof_than_their_blocks_can_need`, `at_level_4_a_long_proof_of_two_members_is_read_once_a_third_has_vouched_for_it` and `a_member_vouches_for_the_long_proof_of_a_large_block_that_waits_from_level_4_on`. No block was built that really has a proof of over 96 MiB.
