# 722. A loss guesses no bucket

## The problem

If a shard was silent while another's loss was noted, [the loss named all its buckets](442-the-buckets-of-a-silent-shard.md). The payments that it had only acknowledged then changed their ids ([SS1](../bugs/ss1-a-silent-shards-ids-change.md)). That was listed as harmless to money. But a read of the first id gave 404 for a final payment, which is just what a lost payment gives, so a caller could pay it again under a new key.

## The options

| Option | Why, or why not |
|---|---|
| End a bucket's ids only once it has left the silent shard | A record does not say in which stay it was made, and every reader goes by the roster alone. Old programs would give other ids. |
| Begin the ending some blocks after the silent shard's last final one | A bucket that did leave could come back within those blocks, and give a lost id to another payment. |
| Replay the silent shard from the store in `start` too | It takes a member's memory and minutes, and leaves the guess for when the store fails. |
| **Read its last blocks from the store, or else stop** | It is exact. |

Only hand-overs that the kept blocks have not adopted matter. They come after the count of receipts that those blocks took in, so the command walks back from the silent shard's last final block to that count. That needs no state, and it replaced the rebuild's second replay.

## What it costs

With no store in reach, the damaged shard stays suspended until the silent one answers reads. That takes a ledger in which buckets have moved. Two damaged shards do not wait for each other, since a suspended one answers reads. A shard that is lost for good, and is not in the store, needs a restore anyway.
