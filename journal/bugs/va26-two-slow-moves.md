# VA26. Two slow moves to one shard froze each other for good

## How it showed

**Found by** an independent review of [VA1](va1-frozen-move.md).

Two shards each handed a bucket to a third, over slow links. Either bucket fitted `limits.staged_accounts`, and both did not. After half an hour
of simulated time neither had arrived, and the destination had dropped what was staged 21 times. An independent review of
[VA1](va1-frozen-move.md) found it.

## Cause

After a drop the sources start again one after another, and the gap doubles each time. But it stopped at 60 s. A bucket that took longer than
that to fetch always met the second one. The room was not doubled either, since neither was too large alone. Raising the setting is no way out
where the two together are past [the bound on staging](va12-staging-past-its-limit.md).

## Fix

The gap goes on doubling for as long as the anchored hand-overs of two sources are staged at the drop. That happens only when the second has sat
out the last gap, so a liar cannot make it grow faster than time passes.

## Cost

The second bucket can wait about twice as long as the first takes to fetch, after the attempts that failed. A new leader begins again from the
shortest gap.

## Tests

`two_buckets_that_fit_only_apart_arrive_though_each_takes_minutes_to_fetch`.

## Review

An independent review read the fix, and found no fault. The gap grows only after a second anchored source has sat out the last one, so a liar cannot make it outrun the clock.
