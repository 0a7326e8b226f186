# 541. A teller's budget of frames

The first run of [links](540-one-link-and-one-frame.md) at full size had 64 shards and 64 tellers. With payments sent to any teller it collapsed, at a median of 8 s, while members were 44% idle. The tellers' machines carried about 60,000 packets a second, counted twice by their tunnel, and a teller with only 780 payments a second filled that. The members' cadence bounds what a member gets. A teller's frames still grew with its shards.

## The floor

A read needs two members, and a batch or a watch needs the leader. So a busy shard takes three frames a tick and three back, if every acknowledgement rides on data. At 64 shards that is 384 packets a tick, and 15,000 a second allow a tick of 26 ms. Linux acknowledges by itself after 40 ms, so a tick between the two is the cheapest for its wait. The default budget of 6,000 frames gives 32 ms.

| Option | |
|---|---|
| A gap that follows from the count of shards | It was there: 8 ms at 64. It slows a teller whose shards are mostly idle, and bounds nothing that leaves between ticks. |
| A token bucket for all frames | Shards with low numbers would take the tokens. Not built. |
| **A gap that follows the measured rate of frames, every 100 ms** | Built. It is zero until the budget binds, so a small ledger is as quick as before. |
| A second tier of tellers, each for some shards | It would cut the packets without the wait, and add a hop and a way to fail. Not built. |

While the budget binds, third members, hedges and watches also wait for the tick. Members hold answers until a whole frame is answered, and lookups go to the readers and the leader. A link that is answering gets no heartbeats.

## Measured

`scripts/cost.py --shards 20 --tellers 1 --accounts 4000 --run '--cross-share 1 --rate 3000 --reads 1,1,0.01'`, once each, at a load of 150 on 32 cores. The first build also lacks the ranges of credits, so this is not the budget's gain alone.

| | Packets a second with data, to members | From members | Status p50 and p99, ms |
|---|--:|--:|--:|
| Before | 7,000 | 11,300 | 47, 138 |
| After | 6,000 | 6,300 | 17, 40 |

Bare acknowledgements were another 12%. A test holds a teller of 64 scripted shards to the budget.

## What it costs, and what is left

At 64 shards a read waits up to 32 ms for its tick, so reads within 25 ms need a higher `frames_per_second`, and machines that carry it. A payment waits for a tick at its lookup, its batch and its credit: about 50 ms more on average (computed). When shards are asked less often than every 40 ms, most frames also cost a bare acknowledgement, so the same budget is up to twice the packets.
