# CO55. A main member built each waiting cut again at every event

## How it showed

**Found by** an independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md).

An independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md) found it by reading. Up to 4,096 clients wait for a shard to log a block, and each cost a Merkle tree and an anchor for every shard at every event. It was not measured.

## Cause

Looking a cut up also built it. Until then, a cut that was found was given at once.

## Fix

The lookup gives the round, and the cut is built when it is given.

## Cost

None.

## Tests

`no_cut_is_built_for_readers_that_still_wait` counts the simulator's allocations in half a second: about 4,500, whether one reader waits or 4,000.

## Review

An independent review read the fix, found no fault, and added the test. It did not run that against the old code. The test allows less than one more allocation for each reader, and building a cut once takes more.

A second independent review had each lookup build the cut again. The test then fails, with 7,004,732 allocations for 4,000 readers and 6,524 for one.
