# 051. A member's memory

## The problem

Under lagging proofs a member grew from 105 to 241 MB over 18 minutes, more and more slowly, and nobody knew whether that ended.
All figures here are single runs of one shard with 625,000 accounts, at 3,125 payments a second, on a busy machine.

## What it is

One follower ran under `heaptrack`, for twelve minutes with cheap proofs and then with proofs of 4 s. These are its heap's peaks, in MB:

| | calm, after 7 minutes | lagging, with about 45,000 payments not anchored |
|---|--:|--:|
| hashes of the accounts | 68 | 69 |
| accounts, and a checkpoint's copy of those that changed | 48 | 71 |
| the log | 33 | 39 |
| the index's memtables and cache | 31 | 28 |
| blocks, witnesses, proofs and the rest | 12 | 56 |
| **heap** | **192** | **263** |
| resident, in its colleagues | 243 to 252 | 396 to 440 |

Nothing leaks. Each row has a bound, and they are reached one after another: the log's at the second checkpoint, the memtable's after some minutes, and the
cache's later still, since it fills only with what has been flushed. Last comes the allocator. glibc gives each busy thread an arena, and each arena
keeps its own peak.

## What changed

- **A tree's arrays grow by an eighth.** They doubled, so 153 accounts to a bucket had room for 256. A member now starts at 109 MB, not 133.
- **A checkpoint is also due after 30 s,** once 4 MiB of log are written. The target's load makes one that often anyway. At 1,250 a second the log had gone
  on growing for nearly three minutes, which was much of what `dear-proofs` saw. The price is up to four times as many checkpoints under light loads.
- **[A budget](../../docs/reference/limits.md#memory),** which each member reports. A simulated test counts what members have allocated while proofs lag:
  19.4 MB after 15 s and 19.6 after 60, of a budget of 26.0. The index and the allocator are not simulated, so `dear-proofs` checks real processes too.

| not built | why |
|---|---|
| Read old entries from the disk, for members that lag | It would save 30 MB, for a second path through Raft's storage. |
| Cut the log in memory at the newest checkpoint | It would save 17 MB, and a member that is two seconds behind would often need a whole checkpoint. |
| Smaller memtables for the index | They would save up to 25 MB, for more compaction on the busiest shards. |

## The allocator

Four followers of one ledger each ran with another, by `LD_PRELOAD`, before these changes. These are their peaks after about seven minutes, in MB:

| | glibc | jemalloc 5.3 | mimalloc 2.0 | glibc, `MALLOC_ARENA_MAX=1` |
|---|--:|--:|--:|--:|
| calm, a block a second | 263 | 274 | 268 | 230 |
| a block every 3 s, and the main shard paused for 7 s in every 15 | 378 | 345 | 331 | 270 |

## It ends

After these changes, with a block a second and the main shard paused for 7 s in every 15, these were the peaks so far, in MB:

| minutes | 5 | 10 | 13 | 20 | 30 | 37 |
|---|--:|--:|--:|--:|--:|--:|
| glibc, the largest of four members | 251 | 363 | 364 | 369 | 380 | 385 |
| mimalloc 2.0, one follower | 269 | 306 | 306 | 306 | 318 | 320 |
| the binary's own mimalloc, with huge pages, the largest of five | 331 | 354 | 359 | | | |

glibc was still creeping by a megabyte a minute. mimalloc gives memory back: that follower held 257 MB after 10 minutes, and 264 after 37.
The last row is what shipped until [PR1](../bugs/pr1-memory-over-budget.md) was fixed. In a later run of half an hour, with proofs of 4 s on a quiet machine, it [reached 379 MB](../../docs/reference/limits.md#memory), and was still
gaining about one a minute. So **we have not shown that it ends.**

Our first budget for those runs was 341 to 348 MB, and both glibc and huge pages went over it. It now allows 32 MiB more for huge pages, which makes it 374 for the last row.
To keep the target within 400 MB, the index's cache is 8 MiB, where these runs had 16. We did not measure what that costs readers of old history.

## What is left

- The 400 MB are for a steady 3,125 a second. When the machine starved the provers and a client sent its whole backlog at once, the old leader reached 616 MB.
  The budget rises with such blocks, and only `limits.unanchored_bytes` bounds them.
- `dear-proofs` compares a ledger's first minute with its second, while the index's buffers are still filling. With two shards at its load for each, and cheap proofs,
  the halves were 105 and 114 MB. With huge pages they were 157 and 168. Both meet the target, with little to spare.

## Wrong guesses

- That lagging proofs were the cause. A calm member grows the same way, and lag adds one step.
- That the allocator did not matter. In calm runs it hardly does.
