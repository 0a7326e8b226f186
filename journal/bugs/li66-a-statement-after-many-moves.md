# LI66. A statement cost the square of its bucket's moves

**Found by** an independent tester, on real processes. No answer was wrong.

## How it showed

An account was opened after its bucket had moved 51 times. On a very busy machine, `kedge statement` failed after 10 s with all nodes up, and said to go on from `0.0`.

## Cause

One call passes over every stay that has no lines. For each, it sought the home again from the first, if the client knew of a later epoch. A call that timed out gave no cursor for what it had passed.

## Fix

The search for the next home begins at the last. Once half of the call's time has gone, it gives an empty page whose `next` is the next stay. It does not after a pruned stay, since only the first line can then show that nothing was lost.

A new call still begins at the first home, but after 0.3 s it also asks every shard directly ([LI65](li65-a-stopped-former-home.md)).

## Cost

A caller can get an empty page that says `more`, and must go on from its `next`.

## Tests

In `crates/cli/tests/former_homes.rs`. Both fail without the fix.

- `a_statement_does_not_go_back_to_the_first_home_for_each_empty_stay`
- `a_statement_that_runs_short_of_time_gives_a_cursor_for_the_stays_that_it_has_passed`

In two runs of the tester's script, a test build took 0.3 and 0.6 s after 51 moves, and 1.3 and 2.7 s after 201. The machine's load varied, and the old build was not run beside it.
An independent tester's release build took 0.4 s after 51 moves, and 1.6 s after 201.
