# VA28. A move that could not go was said to finish by itself

## How it showed

**Found by** independent reviews of [VA1](va1-frozen-move.md) and [VA12](va12-staging-past-its-limit.md).

In the case that first showed [VA1](va1-frozen-move.md), the destination now drops the copy, and nothing moves. After 30 s `kedge move` said that
buckets on their way arrive by themselves, that running it again goes on from there, and "the account is moving to another shard; try again".
None of that helps, and the limit was not named. By reading, a bucket past [the bound on staging](va12-staging-past-its-limit.md) got the same
reassurance, and "the request is too large; split it".

## Cause

The command passed on refusals whose words are meant for payers, and put one sentence before every error.

## Fix

`kedge move` and `kedge rebalance` say that the bucket stays in use on its shard, and why. If it was not ready in time, they name `--timeout` and the
destination's `limits.staged_accounts`. If it is past the bound, they say that it can never move.

## Cost

Nothing. The source cannot tell a slow copy from one that is dropped, so the message names both causes, and comes only when the timeout ends.

## Tests

`a_move_whose_copy_does_not_fit_names_the_limit_and_freezes_nothing` and `a_bucket_that_is_too_large_is_not_said_to_arrive_by_itself`.

## Review

An independent review read the fix. A bucket is said to stay only after a refusal, and never if any attempt had an unknown outcome or was still under way.
