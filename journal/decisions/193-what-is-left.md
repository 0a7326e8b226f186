# 193. What a payment costs now, and what is left

The aims were 0.3 of 9ce1192c's CPU in `bulk`, and 380,000 keyed payments a second on 12 cores. **Both were missed.** The changes are in [191](191-overlapping-cache-misses.md) and [192](192-shorter-rows.md).

## Results

The runs are those of [120](120-where-the-time-is-now.md), in turn on a quiet host of 32 EPYC cores **without IFMA or AVX-512**. Every balance was right. CPU is in µs a payment, and waits are p99 in ms.
The new build still had two changes that were later dropped: the C compressor, and longer pauses between releases of pages.

| | 9ce1192c | now |
|---|---|---|
| `bulk` at 300,000: CPU | 27.0, 26.1, 24.9; later 23.6 | 22.8, 18.6, 18.3; later 19.4, 18.0, 16.4 |
| final | 2,218 to 2,361 | 1,809 in the first, then 1,232 to 1,271 |
| `bulk` at 500,000: final, two runs | | 1,439, 1,441 |
| `peak`, 2 shards, 60,000: CPU | 262, 258, 261 | 195, 193, 192 |
| credit | 1,320, 1,339, 1,335 | 1,109, 1,110, **1,504** |
| at 90,000: credit, one run | | 1,996 |
| `peak`, 4 shards, 12,500: CPU | not sampled | 408, 383, 384 |
| acknowledgement; credit | 20; 951 to 955 | 19; 943 to 944 |
| Keyed batches on 12 cores, 250,000 offered: final | | 2,763, 1,890, 1,867 |
| 300,000 offered: final a second; wait | | 248,000, 272,000, 276,000; 3,699, 2,458, 2,449 |
| A balance read at 16 and 256 connections, one run | | 200, 80 |

The bold wait lay in the first second of load again, and its cause is still unknown.
Once `kedge dev` also wrote to an object store, on a host that at times kept the cores waiting, `bulk` took 19.3 to 25.3. Keyed batches then carried only 218,000 and 199,000 a second, in one run each. The two causes were not told apart.
With the leader and a teller killed under one payer's 50,000 a second, final p99 was 1,661 ms, against 1,690 in [090](090-what-tellers-carry.md).

## How far each stage is from its floor

One run each, by thread, on the same host. The floors are 120's, for `bulk` on a faster processor. Here BLAKE3 alone takes 1.6, and SHA-512 0.9.

| Stage | `bulk` | floor | keyed |
|---|--:|--:|--:|
| signatures, and verifiers | 4.2 | 0.6 | 5.1 |
| executing, hashing, cutting | 7.0 | 0.7 | 7.5 |
| network, log, key lookups | 3.6 | 1.4 | 5.9 |
| archive, index, checkpoints | 4.6 | 0.15 | 6.3 |
| the teller | | | 5 |

No function now has a tenth, and the kernel has a fifth. Each member does about 3 µs of work for a payment, most of it waiting for memory.

## Memory

A teller's lanes lie at slot 512 of buckets that have 153 accounts. A tree's array could reach four times as far as it had leaves, so that one row took a member from 125 MB to 260, and past its budget at 30,000 a second. A lone leaf now begins a stretch of its own. The runs above are from before that.

## Not taken

| Option | |
|---|---|
| Pauses of 32 s between releases of pages, while they are needed again | A busy machine showed 17.9 µs falling to 15.8 with no releases at all. Three alternate pairs on the other host showed nothing: 19.3, 19.4 and 21.8 without, 19.6, 25.3 and 19.5 with. Those runs were too short for a long pause to count in full. |
| Huge pages | A tenth on the busy machine, and nothing clear on the quiet one, for 50 to 100 MB. |
| Blocks of 524,288 operations | They would double the longest proof and message that every node must accept. The leader's core takes 1.0 µs, so a million a second would still be out of reach. |
| Longer rounds under heavy load | About 4%, by estimate. `block.group_commit_us` already does it. |
| Signatures without IFMA, and rounds at light load | Nothing was found beyond [122](122-signatures-without-ifma.md) and 120. |

## As it stands, at 506d37dd

The runs above had two changes that were later dropped, and no object store. These three alternate runs, without IFMA, are of the code as it was kept, with the store of `kedge dev`.
Every balance was right. The release's cores waited for the host for under half a second in each run. CPU is in µs a payment, and waits are p99 in ms.

| | 9ce1192c | 506d37dd |
|---|---|---|
| Seconds for which the cores waited for the host | 0.3, 0.3, 0.4 | 10.4, 0.3, 78.9 |
| `bulk` at 300,000: CPU | 26.4, 25.2, 24.8 | 26.1, 18.2, 23.6 |
| final | 2,335, 2,370, 2,208 | 1,928, 1,199, 1,405 |
| `peak` at 60,000: CPU | 265, 264, 261 | 205, 194, 218 |
| credit | 1,333, 1,353, 1,330 | 1,143, 1,145, 2,132 |
| `keyed.py --seconds 12 batches=250000`: final | | 4,248, 1,895, 9,830 |
| CPU of the nodes, with proofs | | 42.5, 34.6, 46.6 |

Only the new build's runs were kept waiting, in two of three. Its runs were longer, but the build itself may be a cause, for instance by what it writes to the store. That was not separated.
