# LI24. A prover that has just turned slow holds up two blocks

**Fixed** by [one policy](../decisions/061-one-policy.md). Provers report how long their task will take, and a free member overtakes one that it would finish first. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`one_slow_prover_is_not_taken_for_a_shortage_of_cpu` allows a credit 1,200 ms. It passes at its own seed, and failed with 5 of 11 other sets of dice, at 1,216 to 1,231 ms.
So it can turn red when its draws shift.

## Cause

Two blocks are shared out before the leader can know that the prover is slow. [SI11](si11-a-bound-that-no-leader-could-keep.md) has the sums.

## What was tried

[LI17](li17-a-queue-that-the-leader-did-not-see.md) gives a prover that is behind less of the next block. That cannot help the first: 475 ms for the seal and 706 for an even share leave 19 ms, which is too little for the verdicts and the anchor.
So the segment must be taken over while it is being proved, and the leader can tell that it is late only after 362 ms. One colleague would end later than the slow prover does.

So we built this: once a block's last segment is overdue, idle members share it among themselves, and whoever ends first counts.

| the segment is shared among | when it is overdue by | the expected failure below |
|---|--:|---|
| two | 25 ms | missed with two of three sets of dice, at 1,202 and 1,205 ms |
| two | 12 ms | passed with three of three, but real segments are often that late |
| three | 25 or 40 ms | passed with seven of seven, and three of three |

It was taken out. Sharing among three gives a proof six segments or more, and verifiers refuse more than five, so the proof's format would change.
It also made `a_block_that_lost_a_segment_does_not_wait_for_dead_verifiers_in_turn` fail, at 1,523 ms. And it burns more CPU just when segments run late, which on shared machines is when CPU is short.
That last cost was not measured. The gain is about a tenth of a second, for two blocks.

A prover could instead report its progress, so that the leader knows after 100 ms. That is a new protocol, and was not built.

## Cost

Those blocks' credits took up to 1,354 ms in the simulator. Nothing is lost.

## Tests

`credits_wait_under_1200_ms_whatever_share_a_prover_has_when_it_turns_slow` is expected to fail.

## Review

An independent review checked the sums, and corrected the wait for the seal. They show that no choice of shares meets the bound, not that no fix exists. The attempts were not run again.
