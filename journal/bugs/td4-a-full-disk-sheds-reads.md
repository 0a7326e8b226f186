# TD4. A shard that was short of disk got no reads through a teller

## How it showed

**Found by** an independent test of the core against every promise.

One expired hold made 96 to 100 of 100 reads fail with 429.

## Cause

The teller kept trying to release the hold, and shed reads after every refusal for overload.

## Fix

It sheds no reads for a full disk, or for anchoring that is behind. Fewer reads ease neither.

## Tests

`reads_are_shed_only_for_a_refusal_that_fewer_reads_would_ease`
