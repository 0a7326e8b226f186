# VA1. A move froze its bucket and its channel for good

## How it showed

**Found by** an independent review of 38db579.

With default limits and no fault, a bucket of 66,000 accounts with far-apart numbers got 4,096 more while `kedge move` copied it. The bucket
never arrived, and no payment from its source to its destination was credited again. The destination wrote the same parcels to its log
without end.

## Cause

The destination dropped all that was staged past `limits.staged_accounts`, even for a hand-over that was anchored and could not be called
back. Such a hand-over got out in three ways: the bucket grew in the block before its move, it grew after its copy was taken, or one member
said falsely that the copy had arrived.

## Fix

The destination doubles its room once three members of the source have each sent more of an anchored hand-over than fits. Simply exempting
anchored hand-overs would let one liar send 2^28 accounts. No source hands over more than the room can grow to: see
[VA12](va12-staging-past-its-limit.md).

## Cost

The bucket is fetched three times for each doubling, and is frozen meanwhile. The destination takes the memory whatever its setting says. A
new leader begins again from the setting.

## Tests

`a_bucket_that_grows_in_the_block_before_its_move_is_not_frozen`, `a_bucket_that_grows_while_it_is_copied_is_not_frozen` and
`a_false_word_that_a_copy_has_arrived_freezes_no_bucket`. The second one's copy is now dropped as too large, so
`a_bucket_that_outgrows_the_limit_after_its_copy_was_taken_arrives` has one that fits.

## Review

An independent review ran the first case on real processes. Its copy is dropped and nothing is frozen, but the command did not say why:
[VA28](va28-a-move-that-cannot-go.md). With the destination's limit raised, the bucket moved. Two slow moves could still freeze each other:
[VA26](va26-two-slow-moves.md).
