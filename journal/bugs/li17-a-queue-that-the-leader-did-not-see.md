# LI17. The leader did not see that a prover had fallen behind

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`with_a_zone_lost_credits_do_not_wait_for_a_leader_that_is_slow_to_prove` failed with 2 of 12 sets of dice. One prover began each of its segments 0.45 s late, and made that up only in about 15 s.
Every credit waited as much longer, while its two colleagues were on time.

## Cause

The leader took a prover to be busy until its tasks were due, and fixed that time when it assigned each. If one task ran late, those behind it began late, and were still thought
to be on time. So the prover kept its full share, and with no time to spare it kept its lag.

## Fix

A prover's tasks are timed from when the oldest of them really began, at its latest speed (`Turns::estimate`). One that is behind gets less of the next block, or none.

## Cost

None. In that test, credit p99 with segments fell from between 1,288 and 1,389 ms to 1,090 at most, with 12 sets of dice.

## Tests

`a_prover_whose_tasks_queue_up_is_given_less_until_it_has_caught_up`. Its longest credit is 1,120 ms at most with 16 sets of dice, and was 1,334 or more with each of ten before the fix.
The test that first showed it is unchanged.

## Review

An independent review saw the test fail without the fix. It then had a prover deny its tasks, so that they seem to have only just begun. That held up credits without end, with this fix
and without it: [LI22](li22-a-prover-that-never-finished.md).
