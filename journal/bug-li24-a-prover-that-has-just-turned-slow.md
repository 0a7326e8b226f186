# LI24. A prover that has just turned slow holds up two blocks

## How it showed

**This bug is open.** `one_slow_prover_is_not_taken_for_a_shortage_of_cpu` allows a credit 1,200 ms. It passes at its own seed, and failed with 5 of 11 other sets of dice, at 1,216 to 1,231 ms.
So it can turn red when its draws shift.

## Cause

Two blocks are shared out before the leader can know that the prover is slow. [SI11](bug-si11-a-bound-that-no-leader-could-keep.md) has the sums.

## What was tried

[LI17](bug-li17-a-queue-that-the-leader-did-not-see.md) gives a prover that is behind less of the next block. Giving its segment to a colleague once it is overdue would end later than waiting, so that was not built.

## Cost

Those blocks' credits took up to 1,354 ms in the simulator. Nothing is lost.

## Tests

`credits_wait_under_1200_ms_whatever_share_a_prover_has_when_it_turns_slow` is expected to fail.
