# LI20. A member that was healthy again sat out one more block

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_rolling_restart_leaves_credits_within_a_twentieth_of_calm` failed with one of four sets of dice: credit p99 was 1,006 ms, against 948 when calm. Two blocks had three provers, though only one member was away at a time.

## Cause

A member declines turns until it has replayed its log. The leader passed it over for 300 ms after its last such word, and also until it had endorsed a recent block, which it did only at the next seal.
But the member had said that it was healthy, so the next one was already being stopped.

## Fix

When a member stops declining turns, the leader takes it as fit at once (`Turns::handle_pulse`). If it then falls behind, it is passed over two blocks later, as any member is.

## Cost

None.

## Tests

`a_member_that_is_healthy_again_proves_a_part_of_the_very_next_block`. The test that first showed it is unchanged, and the same dice now give 943 ms.

## Review

An independent review saw the test fail without the fix. A member that declines and accepts turns by turns is no longer passed over. One that did so, and proved nothing, held up credits without end,
as it could before by never declining. That is [LI22](li22-a-prover-that-never-finished.md).
