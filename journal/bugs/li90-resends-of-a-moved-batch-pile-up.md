# LI90. Resends of a moved batch piled up at the leader

## How it showed

**Found by** an independent tester, on real processes.

An account moved, paid a batch of 1,500, and moved back. One caller resent the batch for ten seconds, with a timeout of 100 ms. The leader then held
48,000 orders, and another payer with the same token waited up to 6.1 s. No answer was false.

## Cause

A step of the search for old outcomes ended at the first order that was not found. No nonce that was used at another home is found, so the batch took 1,500 steps.
The index can also point to a later block for such a nonce, and that block was read again for each order. Resends came faster than they were answered.

## Fix

A step goes on until it has read one block or made 256 lookups, which is the budget of any step. A block that is kept in memory is not read again.

## Cost

A step for orders that are not found can make 256 lookups, where it made one.
A submission that a front door has passed on is still searched to its end after its caller has timed out. That now takes about six steps for such a batch.

## Tests

- `resent_orders_that_are_not_here_share_their_steps_and_one_read`: 7 steps, and 1,501 without the fix.

The tester's case was run again on real processes, with a debug build on a busy machine. In both rounds the leader held no order at the end, and the other payer waited
0.3 s at most. A resend with a timeout of 10 s was answered whole, in 7.5 s and 2.5 s. This fix does not change how the outcomes are then fetched from the other home.

## Review

An independent tester ran the first case again, with a debug build on a busy machine, and also after the account had paid again at home. The leader held no order at the end, and the other payer waited 0.1 s at most.
The test fails without the fix.

An account then paid 2,727 orders between six moves. 233 resends covered random runs of those nonces, and a tenth of their orders were different ones.
All 41,936 true repeats got their first record, and all 4,578 others were told of the conflict, with that record. No resend in the storms of [ST80](st80-a-failed-read-of-the-index.md#review) got a false answer.

The search that outlasts its caller breaks D70, and is [LI91](li91-a-resend-is-searched-after-its-caller-has-gone.md). A batch whose orders lie in many blocks still takes a step for each block.
