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

## A second attempt

That left `bulk` at 1.8 times TigerBeetle, with a final p99 of 2.04 s. At 430,000 a second, hashing and
endorsing took 140 ms, proving 1,046, verifying 231, and the slowest acknowledgements 250. We profiled each thread at
420,000 to 450,000, on a machine whose other cores were building, so these figures are rough.

| bottleneck | how we knew | change | result |
|---|---|---|---|
| The generator's loop | 72% of a core, in maps of nonces and Zipf's law | Payments are drawn on another thread, and a payer's nonces are a queue. | 38%. Singly signed, 12% at 46,000 a second. |
| The archive | 25% of a core in each member, mostly compressing | A block held each transfer twice, as an order and as a record. A record that repeats the next order is now a byte (`block_bytes.rs`). | 17%, and 27 bytes a transfer instead of 46 |
| Finding an account | The largest symbol: four steps through memory, each a miss | Buckets and their first pages lie in one array. A block starts with the room that the last one needed. | A follower's core thread: 32% before, 24% after |
| Hashing a block | One thread, between the seal and the proof | Short leaves are filled out to 64 bytes, so that sixteen are hashed side by side. Buckets and lists are shared among threads (`threads.rs`). | 90 to 110 ms, from 140 |
| A custodian's window | Throughput stopped at 400,000 with no thread full | 45,056 orders may be unanswered, and the core takes them some 4,000 at a time. | It keeps up at 430,000. |
| A stall after one full block | 15 s with almost nothing acknowledged | The batches behind a refused one met its gap and sat out, so later ones met theirs, and the gateway slowed the stream for all those faults. They now keep their places. | It catches up. |
| Fresh memory | The first ten seconds were the worst, most of all with huge pages | This virtual machine gives free pages back to its host. glibc is told to keep them, and ten seconds go untimed. | p99 1,976 ms where it had been 2,224 |

The same bench as above, with huge pages, in ms on one thread:

| | execute | close | hash | verify |
|---|---|---|---|---|
| before (c797282) | 42 to 45 | 9 to 10 | 73 to 78 | 146 to 161 |
| after (5b05fea) | 30 to 31 | 7 to 8 | 63 | 127 to 129 |

On the quiet machine, at 400,000 a second and with the same settings but for the provers' own processors, the old
code's final p99 was 2,402 ms in one run, and the new code's 1,967 and 2,124 in two.

### What failed, and wrong guesses

- **Checkpoints do not hold acknowledgements up,** as we had suspected. With none, their p99 was 154 ms, and with all
  data in memory 151, beside 170 to 197 as usual.
- **Fetching 32 orders' accounts ahead** only moved the time from one symbol to another. It is not used.
- **Sorting references to a block's accounts, to save copying them,** lost 5 ms, because they are then read several times.
- **Hashing leaves side by side** gained a seventh of the hashing, where we had counted on a third. Most of it is waiting for memory.
- **Eight threads for hashing** are worse than three when five members share twelve cores, and a lower priority for them gained nothing.
- **One arena for `malloc`** took a third off the core thread, probably through huge pages, and lost more in the threads that then queued for it.
- **The first cure for the stall** kept a batch's place only while the client was pausing. Gaps that came later still cost 2 s.

## What is left

[Beside the peers](../runs/peers.md), the target is missed narrowly: 1.96 times, and at 400,000 to 412,000 a second the p99
falls on either side of 2 s. The wait is 500 ms for the seal, 100 for hashing, 1,050 for the proof and 200 for sending and
verifying it, which leaves 150 for the acknowledgement. That takes 30 ms as a rule, but up to 200 about once a second.
It is neither the disk nor checkpoints. We think that it is the bursts of each block, when all five members close and hash it at once and
the client reports 200,000 transfers final, on cores that are three quarters busy anyway. We have not shown it.

We would next sign a digest of a batch, since SHA-512 runs over each transfer nine times, and encode a proof while its cost is burnt.
