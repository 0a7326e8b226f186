# 281. Events take two members' word

One member could raise, invent or hide an event, and so a webhook ([240](240-what-a-refund-goes-by.md)). Behind a proxy that changed one member's replies, `kedge events` showed 777 for a payment of 5.

| Option | Why, or why not |
|---|---|
| A digest of the sections in each header | It needs a new level, and does not cover old blocks. |
| Ask a second member only for a hash | It saves bytes, but not the block read, and members of 17a45b4b could not answer during a roll. |
| **Ask two members at once, and take the sections that both gave** | Built. A third is asked if they differ, or after a second. A debit or a refunded leg is found in the same way. |

Members now read each block twice for a reader. Release builds read up to 1.3 million events of four shards from the beginning, in turn, at a load of 210 on 32 cores. The ledger was still catching up in the first four runs.

| Reader | Thousand events a second | Its CPU, µs an event |
|---|--:|--:|
| One member (17a45b4b) | 110, 146, 332 | 1.50, 1.48, 1.26 |
| Two members | 146, 243, 240 | 1.46, 1.66, 1.65 |

That load hides any difference in the rate, and following 320,000 events a second could not be tried under it. With two of five members paused, a short read took 0.3 to 1.7 s.

The first form retried for ever if four members had pruned a block that the fifth kept. That is now `not_kept`.

**Feeds and statements are still one member's word.** A member serves those to HTTP and gRPC callers itself, so nothing stands between to compare. They also show records that are not final, about which honest members differ. Each final record has evidence.

## `partly_returned` stays

An exchange promises that both sides are debited or neither, with no two-phase commit. Its legs are then credited by different shards, and a payee can be closed after any check.

| Cure | Why not |
|---|---|
| Credit neither leg until both can be | That is two-phase commit, and a stopped shard would hold up the other's money. |
| Reverse the paid leg | Its payee may have spent the money, or may not be the custodian's. |
| Have a closed account take an exchange's receipt | It is sound, but changes receipts and the transition function, so it needs a new level. |
