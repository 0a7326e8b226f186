# 113. A checkpoint adds one layer, and no base is ever rewritten at once

At 16 million accounts a checkpoint was 896 MB, every 7 s: 7,800 bytes a payment. Holding the state still for it also made the next blocks copy most pages.

| Option | Why, or why not |
|---|---|
| Checkpoint less often | All nodes then took 39 s to start, with two minutes of log. |
| A base and deltas, with a new base now and then | A prototype wrote 142 bytes a payment. But each new base is again 896 MB, with a copy of the state held meanwhile, and a second code path. |
| Two chains of layers that share no file | It would keep two independent checkpoints. After a restart the changes since the older are unknown, so each restart would write everything. Not built. |
| **Changes, and a few whole buckets in turn** | Built. Every checkpoint costs the same, and holds only the buckets that it writes. |

- Changes come from the list that writes the state, by comparing whole accounts. So terms, owners and any later field travel with no code of their own.
- `accounts.bin` stands in until the first sweep has gone round. Otherwise a new ledger's first checkpoint would be whole.
- A small state has no layers, and its checkpoint has the bytes that it always had. So old checkpoints need no migration.
- A fetched checkpoint is parsed as it comes, and written afresh once checked. Keeping the sender's layers would let a liar choose which of them later checkpoints drop.

**Cost.** The two checkpoints share most layers, so damage to one of those needs a colleague. A chain is not test-loaded in production before a layer is dropped, since that would read the whole state. Every simulator seed loads its members' checkpoints in its place, and fails if an intact one does not load.

## Numbers

One shard of 16 million accounts under `kedge dev`, at 16,000 payments a second for 20 to 30 s, with minutes of history. Ten nodes and the generator shared 32 cores and a disk with much other work, at the load average shown. Each column is one run. The first is an earlier run of 9ce1192c, on six cores. The sweep had not gone round in any run, so starts read `accounts.bin`, and a fetch was under half its lasting size.

| | 9ce1192c | layers, load 130 | and no trees in a fetch, load 170 | and larger syncs, load 55 |
|---|--:|--:|--:|--:|
| checkpoint bytes a payment, Zipf / even | 7,800 | | - / 123 | 117 / 119 |
| all bytes a payment that reached the device | | | | 1,768 / 886 |
| of which the index of history | | | - / 121 | 1,302 / 385 |
| all bytes by `/proc/PID/io` | 5,300-9,200 | 1,660-2,190 | 1,100-2,540 | 1,780-3,650 |
| peak under load, MB | 3,499 | 2,214 | 2,283 | 2,255 |
| killed follower is ready, s | 24 | 13.8 | 12.3 | 4.5 |
| empty member is ready, s | 67 | 39 | 36 | 10.9 |
| its peak, MB | 5,300 | 2,996 | 2,463 | 3,118 |

The last column's follower had been refilled just before, which may have left its index merges to do. Its 3,118 MB includes refilling history, and was not explained.

## Wrong guesses

- **The 2 KB a payment that nobody could explain is mostly not written.** The log asks for 151 bytes a payment, and the kernel counts 1,750 to 2,080. It counts a whole cached folio at each sync. Appends of 6,000 bytes were counted as 192 KB each, while `block:block_bio_queue` showed 13 KB. Preallocating in writes of 4 KiB brings the count to 10 KB. That would improve only the count, so it was left alone.
- Writing a checkpoint first read its parent's manifest back. Four scenarios then failed, because a member whose reads fail must still write. Manifests are now kept in memory.
- Small checkpoints silently emptied the scenarios about long fetches, and only one of them failed. They now assert the size of what is fetched.
- Freeing the old state's trees was not enough for 3 GB. The new state's must wait too, which hashes it twice.
