# LI9. The main shard's lead moved twice for one slow link

## How it showed

**Found by** the drill `main-leader-delay`.

On a busy machine, the drill `main-leader-delay` once moved the lead twice, where once was enough. Nothing was lost.

## Cause

In the simulator the lead moves twice if the successor is slow too, for 1.2 s from when it takes over. That is less than the 1.4 s of `leadership.slow_for_ms`.
Round trips are averaged over half a second, so a leader that had already recovered still measured itself slow, and handed over.

The drill's one run cannot be played again, so we cannot show that this is what happened in it. If its successor was slow for longer than 1.4 s, two machines were slow, and each moved the lead once.

## Fix

A leader hands over for its network or its processor only while its newest round trips are slow too (`Meter::latest_cost`).

## Cost

A leader whose round trips are slow only now and then waits for the next slow ones. Probes are 25 ms apart meanwhile.

## Tests

`a_successor_that_is_slow_for_less_than_the_set_time_keeps_the_lead`. The drill was not run again.

## Review

Before the fix, an independent review ran `a_slow_leader_transfers_once_and_promptly_and_leaves_no_outcome_unknown` with ten sets of dice. It delays the main leader too, and the lead never moved twice.

After it, a second review saw the test fail without the fix, and delayed leaders on and off in six rhythms. Each handed over at the same time with the fix as without, in 1.6 to 3.9 s.
`a_leader_whose_delay_comes_and_goes_still_hands_over` keeps four of them.
