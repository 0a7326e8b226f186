# CO55. A main member built each waiting cut again at every event

## How it showed

An independent review of [CO53](bug-co53-a-main-block-that-no-shard-has-logged.md) found it by reading. Up to 4,096 clients wait for a shard to log a block, and each cost a Merkle tree and an anchor for every shard at every event. It was not measured.

## Cause

Looking a cut up also built it. Until then, a cut that was found was given at once.

## Fix

The lookup gives the round, and the cut is built when it is given.

## Cost

None.

## Tests

None shows it, since the answers are the same and no test may ask for speed.
