# 019. Indexing a block at a time, and what else held `bulk` back

## The problem

To double TigerBeetle's rate on twelve cores, one shard needs about 400,000 final transfers a second.
Proofs take two cores, which leaves 25 us a transfer for five members, two verifiers and the load
generator together. At 100,000 a second they took 35 us, on a machine that was busy with builds.

The largest share of a follower's time was the archive and its index: 18% of a core out of 48%. The index
had a row for each account that a block touched, and `fjall` spends its time by the row, in its skip
list, its filters and each compaction.

## The index

It answers three questions: which blocks touched an account, how the account stood at a height, and
which block took a nonce. It must do so quickly for an account that has slept for a year.

| option | why not |
|---|---|
| a row for each account and block | built; see below |
| a row for each account and *span* of blocks | It saves only on accounts that repeat, so it would suit Zipf traffic and nothing else. The open span waits in memory, and a restart has to read it again. |
| a row for each block and group of neighbours | Cheap to write, but a search for a sleeping account reads every row that its neighbours have had since. |
| our own sorted files, merged in tiers | Probably the fastest. It is a storage engine, with its own deletions and crash cases. |
| **a block's sorted changes, 128 to a row, and summaries of 8, 64, 512... blocks** | chosen |

The middle three were only reasoned about. In the chosen one (`host/history/visits.rs`), a summary
holds each account's last visit in its span, so a search reads a few rows on each level. Nothing is
kept in memory and no row is written twice, so the checks for damage of [005](005-log-and-history-stores.md)
apply unchanged. A long span is summed up a slice of buckets at a time, with the blocks that follow it.
Otherwise one block in 32,768 would have had to merge the whole state eight times over.

Both layouts on `fjall`, with 625,000 accounts. It is one run on a busy machine. CPU includes compaction,
bytes leave out the journal, and the questions are about accounts drawn evenly, so mostly sleeping ones.

| blocks | layout | CPU a transfer | bytes a transfer | past balance | old nonce |
|---|---|---|---|---|---|
| 3,600 of 1,560, Zipf | row for each account | 4,065 ns | 36 | 79 us | 730 us |
| | spans | 363 ns | 46 | 167 us | 225 us |
| 100 of 150,000, Zipf | row for each account | 892 ns | 20 | 104 us | 233 us |
| | spans | 96 ns | 5 | 57 us | 107 us |
| 40 of 150,000, even | row for each account | 2,288 ns | 66 | 53 us | 132 us |
| | spans | 215 ns | 29 | 24 us | 40 us |

So writing costs a tenth. The price is paid on a long history of small blocks: a past balance takes
twice as long, and there are a quarter more bytes. Both grow with the number of levels. The loser is the
index before b594cbf, and this comparison is at 7b92a46:
`cargo test --release -p kedge-host compared -- --ignored --nocapture`.

Under `peak`, at 3,125 a second a shard on two shards, the archive took 193 bytes a transfer. With the
index that is about 240, against a budget of 400.

## Then the wait, not the processor

With that gone, 300,000 a second took only 7.3 of the 12 cores, and still missed the 2 s. A payment may
wait 0.5 s for its seal and 1 s for its proof, so hashing the block, sending a proof of some 20 MB and
verifying it have to fit in the rest, and all three grow with the block.

`cargo bench -p kedge-proof --bench bulk`, in ms for a block of 190,000, on one thread of a busy machine:

| | hash | verify | verify, even traffic |
|---|---|---|---|
| before (977dd45) | 136 | 278 | 631 |
| after (6c1ed90) | 95 | 194 | 357 |
| the same, with huge pages | 74 | 156 | 288 |

- The verifier searched the whole witness for each account, missing the cache at most steps. It now searches
  only the slots of the account's bucket.
- A list's tree is built a level at a time, short values are encoded on the stack, and a bucket is witnessed
  and updated in one visit. No hash changed.
- Since then, a verifier also shares the hashing of a large proof among its threads.

Two limits turned up on the way. A client had at most 16,384 orders unanswered, which at an acknowledgement
of 50 ms is 330,000 a second; batches may now have 28,672. And orders could take only three quarters of
a block, or 393,000 a second. The rest is kept for credits, which a ledger's only shard never gets.

## What failed, and wrong guesses

- **We took the index for the obstacle.** It was the largest cost, but what limits the rate is the wait.
- **`mimalloc`** was to bring huge pages and fewer faults. At 300,000 a second the ledger took 18.1 us a
  transfer with it and 17.7 without, and members were a tenth larger. It is not used.
- **Sharing a proof's hashes gained less than we expected.** Verifying, with the sending, took 211 ms at
  300,000 a second before, and 231 ms at 430,000 after. Sending, decoding and executing are still done in turn.

## What is left

[Beside the peers](../docs/peers.md), the target is missed. At 430,000 a second every transfer completes, on 9.2 cores,
but final p99 is 2.14 s: hashing and endorsing take 140 ms, proving 1,046, verifying 231, and the slowest
acknowledgements 250. We would next hash a block's records as they are made, and find what holds
acknowledgements up for a quarter of a second every so often. We suspect checkpoints, and have not shown it.
