# LI29. Distance kept a shortage of CPU flagged after it had ended

## How it showed

**Found by** a review of [LI18](li18-a-shortage-that-came-and-went.md).

A review of [LI18](li18-a-shortage-that-came-and-went.md) saw it by reading. In the simulator, with proofs of 400 ms, blocks every 200 ms and round trips of 50 ms, heavy blocks came at half their pace for good.
With the usual costs, and round trips of up to 60 ms, the pace came back at once.

## Cause

The leader timed a task from when it sent it until it heard that it was done, so the round trip counted as proving. That is over 40% of a cheap segment's cost.
Every task then ended within its grace or beyond it, and none showed that the shortage was over.

## Fix

To judge a shortage, a task is timed from the prover's first word of it to its last (`Task::confirmed_at`). Both come the same way, so the distance drops out. Provers are still ranked by the whole time.

## Cost

None. A prover's wait for endorsements still counts, so a shortage can still be flagged where that alone is over 40% of a task's cost.

## Tests

`distance_is_not_taken_for_a_shortage_of_cpu_that_has_ended`.

## Review

An independent review saw the test fail without the fix, and read what lost pulses do. If the first is lost, a task seems shorter by the 100 ms until the next, so a shortage may be noticed later.
If all but the last are lost, the whole time counts, as before. Either way only the pace of blocks is affected.
