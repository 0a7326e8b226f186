# VA12. Staging went past its limit

## How it showed

**Found by** an independent review of 38db579.

A follower staged room for 41,943,040 accounts for a lying leader, and would have gone on. A liar in another shard kept room for 524,288
staged, where `limits.staged_accounts` was 1,000.

## Cause

Followers applied every parcel. The leader looked at the limit only before the next parcel, so the last one was free.

## Fix

The leader now drops what is past the limit as soon as it is applied. Only an anchored hand-over may pass it with its last parcel, since
that is adopted next.

Every member ignores parcels that could take what is staged past 33,554,432 accounts, counted in pages of 128. That is a rule and no
setting, because members must agree on what is staged. Alone, it would bring [VA1](va1-frozen-move.md) back for a larger bucket. So
every member of a source also leaves out a move that would have one block hand over more than 33,030,144, and its leader refuses such an
order as too large.

## Cost

A bucket past that size can no longer move: 33 million accounts in sequence, or 258,048 that each lie alone on a page. The largest that we
have moved had six million. The bound is four times the default setting, and a lying leader can reach it while a bucket is due: see
[VA25](va25-a-leaders-bounds-are-large.md).

## Tests

`a_leader_cannot_stage_any_number_of_accounts`, `what_is_staged_does_not_stay_past_its_limit` and
`a_leader_cannot_have_one_block_hand_over_more_than_can_be_staged`.

## Review

An independent review read the two rules for anything that could differ between members. They go by counts of pages, which a checkpoint restores as
they were, and by no setting. On real processes, a bucket of 258,049 lone accounts was refused, and stayed in use. It found
[VA26](va26-two-slow-moves.md) and [VA28](va28-a-move-that-cannot-go.md).

It also looked for a way to keep buckets of any size movable. Any bound that a lying leader cannot lift must be a rule, or come with the operator's
signature, which needs a new kind of entry. Numbers in sequence or at random reach this bound only past a billion accounts, so it was kept, and is
recorded beside [D21](../runs/promises.md).
