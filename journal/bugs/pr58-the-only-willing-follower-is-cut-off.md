# PR58. A bucket stays frozen while a short shard's only willing follower is cut off

**Fixed** by [one policy](../decisions/061-one-policy.md). Links and room outrank a drain, so a drained member that can take the bucket leads. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

A bucket was on its way to a shard whose five members were short of disk, and whose leader alone lacked half of its reserve. Three followers were drained. The fourth was cut off from the source and from the main shard.
The lead went to and fro between the leader and that follower, ever more rarely. After 100 s the bucket's accounts could still not be read. In a shorter run, it arrived once the links were mended. Nothing is lost.

The fixes of [PR54](pr54-a-survey-chose-a-drained-member.md) and [PR55](pr55-a-transfer-for-disk-chose-a-drained-member.md) made it likelier, and were taken out:

| The bucket stayed frozen | Without them | With them |
|---|---|---|
| on real processes, with one choice of seats | 0 of 3 | 3 of 3 |
| in the simulator, with each choice of the two seats | 5 of 20 | 20 of 20 |

With one follower drained and three cut off, it stayed frozen in two of two real runs of each build. With those fixes, it also did in one run whose willing follower was cut off from the source alone. With nobody drained, it arrived in the one run.

**Found by** an independent tester, on real processes, while testing those fixes.

## Cause

The transfer of [PR11](pr11-only-the-leader-is-below-the-line.md) does not ask what the successor hears. The survey that follows does not ask who has half of its reserve, so it can give the lead back to the member that cannot take the bucket.
Without those fixes, the order of the seats decides both choices. With them, both preferred a willing member, so a drained one that could take the bucket was never tried.

## What was tried

Nothing was built. A survey would have to rank room above willingness.

## Cost

None.

## Tests

`a_bucket_is_not_frozen_at_a_short_shard_whose_only_willing_follower_is_cut_off` is expected to fail.

## Review

The tester wrote the test.
