# R6. A call that had taken effect was answered as refused

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced.

A rekey lost its first answer with a leader. Its next batch was refused, since the account had its new owner, and the command exited 1.

## Cause

Three places turned a refusal into "unknown" while an attempt was in doubt, and a fourth did not.

## Fix

`Calls::end`, which every task passes, has that rule. A batch that is refused for good first has its keys read linearizably, so the caller usually gets the outcome.

## Cost

One more read before such a refusal.

## Tests

`a_batch_that_is_refused_after_a_lost_attempt_gives_the_keys_outcome_or_unknown`
