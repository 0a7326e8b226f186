# OP2. After an upgrade, buckets that had moved twice could not pay by key

## How it showed

**Found by** an independent test of upgrades.

A sixth of all buckets got 503 for every keyed write, on a healthy ledger.

## Cause

9ce1192c had pruned the blocks of their adoptions. A member gave no answer for a bucket that may have come in a missing block of the window.

## Fix

A block is pruned only once the keys of its time have lapsed, or before there were any. So an adoption in it names no earlier home. A block that is lost, or not fetched yet, still gives no answer.

Noting the height of the migration was rejected, since ledgers that have already migrated lack that note.

## Cost

If a window is lengthened past pruned blocks, a key that had lapsed under the shorter window is not traced to its earlier home. Such a key could have paid again just before, too.

Giving no answer for such a bucket was built and run again. The expected failure passed, and the test below failed, so it was taken out.

Once the move is pruned, no rule can pass both. The bucket came by way of shard 1, which used the key, or by way of shard 3. With shard 1 stopped, the others can be the same in both histories. The first must wait, and the second is promised to pay. Keeping moves past pruning would mend later cases. That needs new sealed state, and was not built.

Two other fixes were only weighed. Counting an adoption as a use of keys would stop a whole shard for a window if it had pruned with keys off. Asking every shard would make the buckets above need all shards for each payment. The member's own state is the same in both cases, so it cannot refuse in one alone.

## Tests

`a_bucket_whose_second_move_is_in_a_block_that_was_pruned_for_its_age_can_pay`
