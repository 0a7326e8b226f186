# PR43. In overload, a token that sent large batches got fewer orders

**Found by** an independent tester, on real processes. No answer was wrong, but D69 was broken.

## How it showed

Provers limited a block to 500 orders. Two tokens each kept 1,024 orders waiting at the leader. In 16 s, the one with batches of 32 had 10,400 to 11,776 taken, and the one with batches of 256 had 3,584 to 4,864.

## Cause

The gateway handed on a batch whenever the shard had any room. The shard refused one that was too large for the rest of its open block, and its token was charged for the turn all the same.

## Fix

The leader tells its gateway which places of the open block are free. A batch that does not fit them stays in the queue, uncharged, and the other tokens have the rest of the block. Its token is then behind, and so goes first in a later block.
An empty block is handed any batch. One that has waited a second and still does not fit is refused, with the rest of its token's queue, as when there is no room at all.

To give the charge back after the refusal would have been less code. It was not built: a token whose batches never fit would have had the first turn for ever, and its signatures checked for nothing.

## Cost

Such a batch waits for the next block, where it was refused at once, and so does what its token sent after it. No message or file changes. The speed was not measured.

The gateway counts orders, and not bytes. So a batch can still be refused, and charged for, if a block's bytes run out first, or if credits have left it too few places in a block with no orders.

## Tests

- `tokens_share_a_full_shard_equally_however_they_batch` and `a_batch_that_does_not_fit_holds_up_no_other_token_and_is_refused_after_a_second` fail without the fix.
- `a_batch_fits_if_the_open_block_has_its_places_or_is_empty` covers the node's count.

The tester's case, with the fix, in one run of a test build. The shard refused no batch for a full block.

| batches | small | large |
|---|--:|--:|
| 32 against 128 | 7,104 | 7,296 |
| 32 against 256 | 7,424 | 7,936 |
| the same, with the tokens swapped | 7,680 | 7,680 |
