# SI14. A test's figure held only if a far prover sat out

## How it showed

`a_credit_between_distant_zones_waits_for_six_round_trips` failed with 4 of 6 sets of dice. With all leaders in one zone, credit p99 was 1,767 ms or about 1,783, and the test allowed 1,780.

## Cause

The fault was the test's. Its bounds are measured figures with a little to spare, which keep a missed target from growing. The farthest follower is about as late as it takes to sit out, so chance
decides whether it takes turns. The test's own dice had it sit out, and the bound came from that. [The journal](048-lost-provers.md) already gave "1,765 to 1,782".

## Fix

The test plays both. With that follower a little slow, so that it always sits out, the bound is 1,780 as before. With all equally quick it is 1,796, which leaves the same 12 ms above what its turns give.
The other three cases are unchanged.

## Cost

None.

## Tests

The same test. With six sets of dice, the first figure was 1,750 to 1,773 ms, and the second 1,758 to 1,784.
