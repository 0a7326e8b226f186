# 180. History goes to an object store, and no payment waits for it

## The problem

Every member kept every block and every row of the index for ever, unless a retention deleted them. At the target that is terabytes a member in a year, five times over, and an empty member had to copy it all.

## Decisions

**No store unless one is named.** `kedge dev` names a directory. Other defaults were considered:

| Default | Why not |
|---|---|
| A directory beside each node | On five machines that is five stores, each on the disk that it should relieve. It doubles the disk of an upgraded ledger, and bounds nothing. |
| Refuse to start without a store | It breaks every existing `node.toml`. |

A wrong setting must be safe too. So each member leaves a signed word in the store, and evicts only what three words vouch for. Stores that are not shared then evict nothing, and raise an alarm.

**The window on disk defaults to the key window,** and not to the design's six hours. A repeated keyed payment reads its block for the metadata, so with six hours its answer would need the store. The rows stay for the key window whatever the setting.

**Evicted history is a gap.** The index already refused any read that met a gap, and cut pages short at one. Ordinary lanes see evicted runs as just that, and a refused question is tried again in the one lane that sees the store. The simulator fails any run in which another lane calls it. The alternative was a `Disk` that reads through to the store. It would have needed no change to the runs, but filters are loaded by the thread that flushes new keys, so an outage would have stopped keyed payments.

**Objects are overwritten, and not created only.** A name decides its content, so a race or a repeat changes nothing, a damaged object can be mended, and no conditional write is needed of the server. The design's races took 9 s in SeaweedFS. The price is that any member's credentials can destroy history, unless the bucket has versions.

**A block is two objects.** Its body goes while it is proved, under its header's hash, and its anchor afterwards. One object would have to be written twice. Packs of 64 blocks would leave half a minute of final blocks unstored.

**Each chunk of a run carries its Merkle path,** for 4% more bytes. A separate tree would double the round trips, and a hash for each chunk kept on the disk would not be bounded.

**A page ends after about 32 round trips.** The design's tails were not built, so a quiet account's statement passes every run. That now gives short or empty pages of bounded time, at about a thousand runs, or three months of a busy shard, to a page.

## What was to be deleted, and was not

The design deleted refilling and the agreement on pruning. Both are still needed: a ledger with no store has nothing else, and with one, an empty member must get the key window from colleagues while the store is down.

## What failed

- A member with an empty disk took its colleagues' word for blocks that they had pruned, and then sought their rows in the store for ever. It now learns of pruning from colleagues first.
- One garbled read left an alarm standing until somebody asked for that very block again. The test against SeaweedFS found that. The block is now read again at each look at the store. A follower's failed upload left one too, once the leader had done the work.
- When that server garbled the members' words, all five took it for a new store, and counted every evicted block as not stored for good. A member now reads its first and last evicted blocks to tell. The simulator's storms had missed these three, since they judge answers and not alarms.
- The client's messages were cut at 300 characters, of which the object's address took most, so the cause was lost.
- The simulator's clients resent an old order until they were told its outcome. A submission never waits for the store, so an evicted outcome is `Used`, and is then asked for as the real clients do.

## Not done

Nothing scrubs the store. A member with an empty disk builds the key window's rows from blocks, as before.
