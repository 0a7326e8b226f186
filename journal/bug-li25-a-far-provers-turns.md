# LI25. The farthest prover takes turns, or not, by chance

## How it showed

**This bug is open.** `a_credit_between_distant_zones_waits_for_six_round_trips` allows a credit p99 of 1,780 ms with all leaders in one zone. It passes at its own seed, and failed with 5 of 11 other sets of dice.
So it can turn red when its draws shift.

## Cause

Provers are ranked by their lateness in steps of 50 ms, and the farthest follower is at the edge of a step ([SI14](bug-si14-a-far-prover-that-sat-out-by-chance.md)).

## What was tried

Nothing was built. Smaller steps would put the edge at another distance.

## Cost

With whole proofs and distant zones, credit p99 was up to 1,796 ms in the simulator, where it is otherwise about 1,768. Nothing is lost.

## Tests

`credits_between_distant_zones_are_no_slower_when_the_farthest_prover_takes_turns` is expected to fail.
