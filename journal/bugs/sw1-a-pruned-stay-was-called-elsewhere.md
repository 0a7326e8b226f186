# SW1. A statement whose stay was pruned meanwhile was sent to the next home

**Found by** the simulator's harsh storms.

## How it showed

`kedge-lab sim --harsh --seeds 1005220` failed at 81ed40fe, and also at 53b4e6d0. A reader asked shard 1 for a statement from epoch 0, which was that shard's. The member answered `Elsewhere`, with the bucket's home in epoch 1. No line was wrong or left out, but the refusal should have been `Pruned`, which tells the reader where to go on.

## Cause

The query waited 2.5 s with the view of recent blocks that it had been given. That view still had the block that handed the bucket over, so the stay was found. Meanwhile the member, whose retention was one block, had pruned past the move.

An account that was opened after the pruned blocks has lost no lines, so the statement asks how the account stood at the last pruned block. The bucket had left by then, and that inner question's refusal went out as the statement's own.

## Fix

If the bucket had left by the last pruned block, the whole stay is pruned, and the member says so.

## Cost

None.

## Test

`a_statement_whose_stay_is_pruned_while_it_waits_is_not_sent_to_the_next_home`
