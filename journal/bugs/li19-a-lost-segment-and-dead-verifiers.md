# LI19. A block that had lost a segment tried dead verifiers one by one

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`no_credit_takes_over_three_seconds_when_a_zone_is_lost_with_only_some_leaders` failed now and then, when other changes shifted its draws. That was not reproduced with 15 sets of dice,
but its longest credit with segments came to 2,283 ms, of the 2,400 allowed. In that run a block waited 440 ms for two dead verifiers in turn.

## Cause

A second attempt at a block [goes to four verifiers at once](../decisions/048-lost-provers.md#a-lost-zone), since some may have died with its prover. A gatherer knew a second attempt only by its own late start.
If it had begun on time, and a colleague's segment was lost and proved again, the proof went to two verifiers like any other.

## Fix

A proof is also a second attempt if its last segment comes 200 ms after the gatherer's own.

## Cost

Such a proof is verified four times, not twice, unless the verifiers have queues. That includes one that waited for a slow prover. A whole proof is hurried in this way only if its endorsements come as late.

## Tests

`a_block_that_lost_a_segment_does_not_wait_for_dead_verifiers_in_turn`. Its longest credit is 1,402 ms, and was 1,783. The test that first showed it is unchanged.

## Review

An independent review saw the test fail without the fix, and counted verifications while a different prover turned 1.5 to 3 times slower every 2 s. The fix added up to 18%, and up to 7% with
verifiers 6 or 12 times slower. It added none when all provers, or only the verifiers, were slow.
