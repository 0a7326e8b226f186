# 650. What a payment in a batch costs, and why 1.7 times was missed

The goal was 340,000 keyed payments a second on 12 cores, for 60 s, with a p99 within 2 s. **It was missed.** Outside proofs, nodes spend about a third less. The shard's capacity rose from about 200,000 a second to about 300,000, and it held 260,000 for 60 s with a p99 of 2.1 s at best.

## On a quiet machine

4a168be5 and 22acb2c4 ran in turn as release builds, on 12 of 32 EPYC cores with no IFMA: `scripts/keyed.py --seconds S batches=RATE`. Each build used its own generator, and 22acb2c4 also has the other changes of this round. Every payment was credited, and every balance was right. Nodes' CPU includes proofs, which are at least 10 µs at 200,000 and 8 at 260,000.

| Offered | Build | p99, ms | Nodes, µs | Tellers, µs |
|---|---|---|---|---|
| 200,000 for 10 s | Old | 4,067, 2,018, 2,189 | 58.0, 49.4, 52.3 | 6.4, 5.0, 5.2 |
| | New | 1,879, 1,910, *3,121* | 38.8, 41.1, *51.0* | 4.7, 5.1, *5.8* |
| 260,000 for 10 s | Old | 9,380, 6,119, 8,798 | 54.7, 47.2, 51.9 | 6.4, 5.0, 6.0 |
| 260,000 for 60 s | New | 2,081, 2,929, *30,130* | 33.2, 35.7, *43.9* | 4.7, 4.9, *6.7* |
| 300,000 for 12 s | New | 2,374 | 34.8 | 4.6 |
| 340,000 for 12 s | New | 3,125, *8,528* | 32.0, *37.2* | 4.2, *5.5* |
| 420,000 for 12 s | New | 8,421 | 31.1 | 4.9 |
| `full-size`, 150,000 for 10 s | Old, new | 2,148, 1,940 | 93.2, 76.8 | 5.0, 4.9 |

During the run in italics the cores waited 122 s for their host, and in the others under 2 s. 1858dafc was not run, and TigerBeetle's server was not at hand.

## Where the time was

These are single runs of incremental builds with `perf`, on a Xeon with AVX-512 that others were using. Such a build inlines less than a release does. Figures are µs a payment over all processes, without proofs.

| Threads | At first | Floor | In the end |
|---|--:|--:|--:|
| Members' cores: screening, executing, closing | 8.5 | 0.7 | 4.1 |
| Archive, rows and merges | 8.0 | 0.9 | 4.7 |
| The store: writing, reading back and scrubbing | 6.8 | 0.4 | 1.9 |
| Decoding and signatures | 3.3 | 0.5 | 0.9 |
| Hashing | 3.5 | 0.7 | 2.1 |
| Links, log, lookups and checkpoints | 4.7 | 1.4 | 2.9 |
| Main members, as two verifiers | 7.2 | 0.9 | 3.8 |
| Tellers | 5.4 | | 4.0 |

The first run was at 200,000 a second and the last at 300,000, with the encoder below, which was then dropped. The floors are estimates: BLAKE3 for each hash, and one pass over each byte at 10 GB a second, for five members.

## The changes

The first four were built together, and so were the rest. Each gain is that of its own thread or functions in the profile, and not of a build with that change alone.

| Change | Gain, µs |
|---|--:|
| **A batch keeps its bytes.** Each member encoded or measured a request about ten times, from a decoded form of 270 bytes that had left the cache. It is now decoded just before it runs, and the block keeps its 104 bytes. | about 6.5 |
| **A stored block is read back by its bytes.** All five members decoded and hashed it, which cost as much as executing it. One that differs from the archive's, adopts a bucket or is about to be evicted is still checked in full. | 4.3 |
| **Rows are packed in place,** into piles that are sorted in the cache. A large run is copied to its file, and not merged with one neighbour. | 1.6 |
| A block's orders and arrivals are indexed only when one is asked for. | about 0.4 |
| **A long batch is signed by its BLAKE3 hash,** at level 5. | 1.9 |
| A single payment takes a short way through execution, and saves no account. | about 0.8 |
| A filter of one word stands before each block's keys. | none shown |
| The allocator returned anything of 32 MiB at once, which is a full block's records. Measured alone, faults fell from 1.43 a payment to 0.89. That was with a limit of 256 MiB, which let a verifier keep two long proofs, so it is now 96. | 1.0 of system time |
| Huge pages, once a process holds 768 MiB. Measured alone and from the start, faults fell to 0.06, and the peak stayed at 1.9 GB. | 1.4 |

## Not kept

**An LZ4 encoder that goes by a list's stride** compares each byte only with the one an item earlier, and leaves other pages to the library. On a real block it took 0.9 ns a byte against 1.8, for 3% more bytes, and its pages decoded a third faster. That is about 0.8 µs. It would be our own codec on bytes that cannot be replaced, so it is only [a patch](../runs/strided-lz4.patch).

A payment's digest is one BLAKE3 block of 52 bytes, which the library cannot hash sixteen at a time. Padding it would save about 0.6 µs, but a resend across the upgrade needs the short digest to be how the full one begins.

## Wrong guesses

- Execution was thought to wait for accounts. A quarter of its thread waited for requests instead.
- Many stalls are not cache misses. A value that is written in parts and then moved whole waits for every store before it. One comparison of a step with a constant took 60 ns a payment in each member that way.
- Rows were expected to fall to a third. They fell by a quarter. A last change against such stalls is in the quiet runs, and was not profiled.

## What stands in the way

1. **Cores.** Provers claim two or three of the twelve. So 340,000 a second leaves 26 to 29 µs for nodes, tellers and the generator together, and they take about 31 on the EPYC. A p99 of 2 s also needs idle time. No function now takes a twentieth.
2. **The wait grows with the block.** Half a second and a whole proof leave 0.5 s to hash, send and verify 170,000 payments, and to answer them. On 24 cores, before the second half of these changes, the median was 1.86 s and p99 2.27. A verifier executes a whole proof on one thread.
3. **Sixteen million accounts cost nearly twice as much.** The changes took 16 µs off there, and left 77, of which proofs are at least 13. That run was not profiled. Deeper trees, fewer repeated accounts and the first checkpoint are the likely causes.
