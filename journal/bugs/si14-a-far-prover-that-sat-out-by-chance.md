# SI14. A test's figure held only if a far prover sat out

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_credit_between_distant_zones_waits_for_six_round_trips` failed with 4 of 6 sets of dice. With all leaders in one zone, credit p99 was 1,767 ms or about 1,783, and the test allowed 1,780.

## Cause

The fault was the test's. Its bounds are measured figures with a little to spare, which keep a missed target from growing. The farthest follower is about as late as it takes to sit out, so chance
decides whether it takes turns. The test's own dice had it sit out, and the bound came from that. [The journal](../decisions/048-lost-provers.md) already gave "1,765 to 1,782".

## Fix

The test is as it was. A second one keeps the same 1,780 ms with that follower a little slow, so that it always sits out.

## Cost

None.

## Tests

`a_distant_prover_that_is_a_little_slow_adds_nothing_to_a_credit`. With six sets of dice, its figure was 1,750 to 1,773 ms.

## Review

The bound was first raised to 1,796 ms. An independent review restored 1,780, which held at the test's own seed and failed with 5 of 11 other sets of dice. That miss was [LI25](li25-a-far-provers-turns.md).

A second review found the original's bounds, load, timing and seed unchanged. Its one new argument sets the farthest seat to the speed that it already had.
