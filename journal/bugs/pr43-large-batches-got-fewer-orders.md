# PR43. In overload, a token that sends large batches gets fewer orders

**Found by** an independent tester, on real processes. **It is open.** No answer is wrong, but D69 is broken.

## How it showed

Provers limited a block to 500 orders. Two tokens each kept 1,024 orders waiting at the leader. In 16 s, the one with batches of 32 had 10,400 to 11,776 taken, and the one with batches of 256 had 3,584 to 4,864.

Another independent tester found it with equal batches too. With 32 orders in each, most blocks went wholly to one token, and in seven runs of 16 s the luckier token had from 52% to 70% of the orders.
With batches of 25, which fill a block exactly, it had at most 52%.

## Cause

The gateway hands on a batch whenever the shard has any room. The shard refuses one that is too large for the rest of its open block, and its token is charged for the turn all the same.

## An attempt, taken out

The leader told its gateway which places of the open block were free. A batch that did not fit them stayed in its token's queue, uncharged, and was refused with the rest of that queue after a second.
That made the shares equal: 7,424 orders in batches of 32, against 7,936 in batches of 256. A batch could still be refused and charged for if a block's bytes ran out first, or if credits crowded a block with no orders.

Another independent tester found that it held up orders for which there was room. All that a token sent later waited behind such a batch. So did a resend of a batch that was already executed, which needs no room.
These are single runs of release programs on a busy machine, with blocks of 500 orders, one token and no fault. The first column is of 898926de.

| | without the attempt | with it |
|---|--:|--:|
| Single payments, beside another payer's batches of 300 at another front door: median wait | 6 ms | 450 ms |
| A batch of 300 sent again at once, with a block every 2 s and a timeout of 1 s | 8 of 8 answered within 34 ms | 6 unknown, 2 refused |

That is worse than the unequal shares, so it was taken out.

To give the charge back after the refusal was not built: a token whose batches never fit would have the first turn for ever, and its signatures checked for nothing.

## A second attempt, not taken

A leader can admit the one batch that crosses `limits.transfer_proof_ms`, where it now refuses it. That is one line in `Room::admits`. The builds ran in turn at 17a45b4b, with `python -m testing.review.trials two_tokens_flood`.

| | without the attempt | with it |
|---|--:|--:|
| The luckier token's share, in three runs | 62%, 63%, 68% | 50%, 50%, 51% |
| The longest credit, with proofs of 15 ms a transfer, in one run | 12.5 s | 15.8 s |

That setting caps a block so that credits have a bound. A block could pass it by a whole batch, and a batch that meets the block's own limit would still be refused and charged for. The credit wait matters more than the shares, so the cap stays.

## Tests

`tokens_share_a_full_shard_equally_however_they_batch` is expected to fail. Its stand-in for a shard counts orders, and refuses a batch that does not fit, as a leader does.
