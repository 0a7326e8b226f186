# 442. A loss names the buckets that a silent shard had handed over

## The problem

After a loss of blocks, the ids of the affected buckets get a new ending, so that a lost id names no other payment. A bucket that arrived in a lost block is known only to its source. If that was down, the command warned and left the bucket out. Once the bucket moved again, a refund by the lost id took 100 from another payee.

## The options

| Option | Result |
|---|---|
| Wait for every shard | Two lost shards would wait for each other. |
| End every id with a hash of its request | It needs no list, but every receipt would have to carry the hash. |
| Name every bucket of a silent shard | No id is given twice. But the ending applies from that shard's last final block, and a shard that has crashed has acknowledged more. Those payments survive, and their callers' ids are then not found. |
| Replay the silent shard from the object store | Exact, since a hand-over is final before it is adopted, and a rebuild needs the store anyway. It takes the time and memory of a second replay. |

The third looked complete until its effect on the silent shard's own ids was worked through. So a rebuild takes the fourth, up to the anchors that the amendment's heights come from. The third is left for when the store fails, and for `last-resort start`, which runs without the nodes' folders. The command warns of the changed ids then.
