# 284. A longer key window takes its keys back from the store

**Problem.** [250](250-a-large-shard-for-an-hour.md) saw keyed payments stop, and inferred the cause. It was reproduced on 17a45b4b with one shard: pay by key, run with a window of 0 until the rows are evicted, and restart with 24 hours. An old key and a new one both got 503, while all five members were healthy with no alarm. The window counts blocks, a lookup refuses any gap in it, and an evicted run never returned. A shorter block interval lengthens the count too, and an empty member adopted runs that three colleagues with a shorter window had stored.

| Option | Why, or why not |
|---|---|
| Begin the window after the last evicted run | One line. But three members with a wrong setting would make a used key unused. |
| Read those runs from the store for each lookup | Payments would depend on the store for a whole window. |
| Index the blocks again | It reads over six times the bytes, at two objects a block. |
| **Fetch the runs of keys whole** | Built. Each chunk is checked against the root that the member already trusts. |

A member is not healthy until it has them, so a rolling restart waits while the others answer. It fetches by the count alone, since the clock's reach is unknown at a start. Pruned keys cannot come back. Such a member still refuses, and now raises an alarm and stays unhealthy, which stops the rolling restart at the first member.

## The pace of indexing and of uploads

[257](257-regions-the-store-and-rebuilds-from-outside.md) saw 3 to 8 blocks a second, through a relay in Python on a starved machine. The guess was one call at a time. That was wrong: both already take up to 16 blocks at once. One run of 17a45b4b, with a directory as the store, small blocks and a load of 260 on 32 cores, uploaded a backlog of 1,830 blocks in 7.5 s. An emptied member was healthy in 9.4 s, with 1,808 stored blocks to index. Nothing was changed, and no remote store was timed.

At that pace a week still takes two hours. Storing runs of keys as soon as their blocks are evicted would let an empty member fetch them whole. That is not built.
