# LI25. The farthest prover takes turns, or not, by chance

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_credit_between_distant_zones_waits_for_six_round_trips` allows a credit p99 of 1,780 ms with all leaders in one zone. It passed at its own seed, and failed with 5 of 11 other sets of dice, at up to 1,796 ms.

## Cause

Provers are ranked by their lateness in steps of 50 ms, and the farthest follower is at the edge of a step ([SI14](si14-a-far-prover-that-sat-out-by-chance.md)).
Just inside the step it got a full quarter of the blocks, and just outside it got none.

## Fix

Within a step, a member's next whole proof is put off by a hundred times its lateness, which here includes its last wait for verdicts, up to 50 ms (`Form::next_turn`).
So equals still take turns, and one that is 30 ms later than the others waits 3 s longer for each. The edge now parts a few turns from none. Smaller steps would only have put it at another distance.

## Cost

Whole proofs are shared less evenly among followers at different distances, and no longer in a fixed order.

## Tests

`credits_between_distant_zones_are_no_slower_when_the_farthest_prover_takes_turns`, which was an expected failure. The test that first showed it is unchanged, and passed with 12 other sets of dice.

## Review

An independent review saw the test fail without the fix. The new order only chooses among members that are free, so it cannot leave a block without a prover.
Three runs of `kedge-lab chaos` on a crowded machine, one with whole proofs only, killed provers and verifiers and paused followers. They broke no promise in 93 faults. Their waits and shares were not measured.
