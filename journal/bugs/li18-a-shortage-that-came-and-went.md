# LI18. A steady shortage of CPU was seen to come and go

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`only_heavy_blocks_with_room_to_grow_come_half_as_often_while_proofs_are_slow` failed with 1 of 12 other sets of dice, and with all three that were tried once [LI17](li17-a-queue-that-the-leader-did-not-see.md) was fixed.
Every prover took half as long again as it should, and 13 or 14 blocks were sealed where 10 should be.

## Cause

A task is slow if it takes 40% more than its cost, and 25 ms of grace. One that was not slow counted as prompt. Once blocks came half as often, they could be cut into small segments,
which ended within the grace. So the leader took the shortage to be over, sealed at the usual pace, had to prove whole, and found it again.

## Fix

A task that ends within the grace counts as neither slow nor prompt (`Turns::hear`).

## Cost

None.

## Tests

That test, unchanged. It fails without this fix at its own seed, and passes with 20 sets of dice.

## Review

An independent review saw the test fail without the fix. By reading, a shortage now seems to last while every task ends within its grace, which can keep heavy blocks at half their pace and backups off. That was [LI29](li29-distance-taken-for-a-shortage.md).
