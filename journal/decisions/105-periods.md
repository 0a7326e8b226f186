# 105. What a time means in a statement

Records have their leaders' times, which can go back at a failover, and main blocks have no time.

| Option | Why not |
|---|---|
| Filter lines by their own times | A period's lines need not be consecutive, so its running balance has holes. |
| Binary search on an account's lines | Where times go back, the result depends on how runs are merged. Two members could then leave a line out of both adjacent days. |

So a time cuts a shard's records just after the last one that is earlier. That is a function of the records alone. Each run notes its earliest time, so finding the cut scans the blocks' times of one run. The price is that a clock far in the past moves every cut since that time up to its records.

A time's anchored height is the last one before any shard's cut. It has only whole blocks, so it can lack the last second or two of a day that the statement has.
