# SI5. A slow processor outlasted the simulator's calm

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_member_that_has_the_log_and_has_not_executed_it_lets_another_succeed_the_leader` failed after a change that only reshuffled the simulator's draws. Its audit was
refused as `CatchingUp` for 90 s. With 25 sets of dice, it failed in three at 38db579 and in two after the fixes.

## Cause

The fault was the simulator's own. A job keeps the time that was drawn when it began, and on a processor that is a hundred times too slow a seal takes up to 125 s.
The calm mended the machine and left that job running, so the audit's 90 s passed with the fault still in force.

## Fix

The calm ends every seal within 10 s. No storm has one that takes so long, so no seed changes. A first fix made two tests wait 25 s longer, and was taken back.

## Cost

None. Two other tests also hang on their draws, and are left as they were. With 15 sets of dice, each failed in the same sets at 38db579 as after the fixes, so no fix slowed them:

- `with_a_zone_lost_credits_do_not_wait_for_a_leader_that_is_slow_to_prove` failed in two. In the one that was traced, the leader's segments ran 0.45 s late from the loss of the zone on.
  Its prover has almost no time to spare, and took 13 s to make that up.
- `one_slow_prover_is_not_taken_for_a_shortage_of_cpu` failed in nine, by at most 43 ms. An interval and an even share on the slowest prover already come to its 1.2 s (by arithmetic, not traced).

Their causes have since been found: [LI17](li17-a-queue-that-the-leader-did-not-see.md) and [SI11](si11-a-bound-that-no-leader-could-keep.md).

## Tests

The two `a_member_that_has_the_log_and_has_not_executed_it_…`, unchanged. They now pass with all 25 sets of dice.
