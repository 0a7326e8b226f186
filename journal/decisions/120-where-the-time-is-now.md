# 120. Where a payment's time goes, and what to take next

## The problem

At 9ce1192c a payment cost 8 to 11 times its computed floor. The aim was a third to a half of that CPU, with every check kept. **It was missed.**
This entry has the results. The changes are in [121](121-keeping-pages.md), [122](122-signatures-without-ifma.md), [123](123-segments-verifiers-and-rows.md) and [124](124-shared-balance-reads.md).

## Results

Runs lasted 9 s, with 625,000 accounts a shard and the settings of `kedge dev`, on 32 virtual EPYC cores **without IFMA**. The two builds took turns, and every balance was right.
CPU is in µs a payment, over all nodes and without the burn. Waits are p99, in ms. The later builds also have keys, the new index and delta checkpoints.

```sh
scripts/peak.sh 1 625000 300000 9 bulk --custodial --balance 1000000000
scripts/peak.sh 2 1250000 60000 9
scripts/reads.sh 16 256
```

| A quiet host | 9ce1192c | cd921757 |
|---|---|---|
| `bulk` at 300,000: CPU | 25.4, 27.2, 27.1 | 27.7, 23.0, 22.9 |
| final | 2,413, 2,374, 2,324 | 1,949, 1,430, 1,361 |
| `peak`, 2 shards, 60,000: CPU | 261, 263, 261 | 203, 197, 200 |
| acknowledgement | 58, 55, 62 | 29, 29, 32 |
| credit | 1,323, 1,335, 1,334 | **1,562,** 1,151, **1,526** |
| the same with whole proofs: CPU | 241, 246, 244 | 198, 181, 194 |
| credit | 1,789, 1,806, 1,797 | 1,697, 1,679, 1,688 |

Single runs of cd921757: `peak` had a credit wait of 2,128 at 90,000 and 2,900 at 105,000. `bulk` at 400,000 was final in 2,214.

| A host that kept the cores waiting, most in the first pair | 9ce1192c | 13e50527 |
|---|---|---|
| `peak`, 4 shards, 12,500: CPU | 565, 495, 468 | 475, 453, 440 |
| acknowledgement | 44, 23, 21 | 27, 23, 23 |
| credit | 1,151, 975, 964 | 973, 969, 951 |
| 2 shards, 60,000: CPU | fell behind, 274, 278 | 217, 219, 216 |
| credit | 3,611, 2,623, 2,146 | 1,822, 1,250, 1,184 |
| the same with a leader killed: credit | 3,117, 2,175, 1,554 | 1,470, 1,244, 1,195 |
| 2 shards, 85,000: credit | 11,289, 9,871, 9,355 | 3,305, 2,939, 2,558 |
| a balance read over HTTP, 16 connections: CPU | 583, 549, 564 | 245, 228, 217 |
| 256 connections | 578, 559, 567 | 94, 90, 90 |

The two bold waits are worse than before. When such a wait came again on a quiet host, it lay in the first second of load, with either rule for followers' batches. Its cause was not found.
No quiet machine with IFMA was measured, nor sparse numbers, uniform traffic or the other databases.

## How far each stage is from its floor

These are cd921757's threads, in the second quiet run. The floors add up hashing, memory and syncs on a faster processor, and allow nothing for decoding or admission, so they cannot be reached.
The floor for signatures here is seven times the library's own 11.7 µs on that processor. With IFMA and hints it would be 8.

| Stage | `peak` | floor | `bulk` | floor |
|---|--:|--:|--:|--:|
| members' signatures, and verifiers | 143 | 82 | 4.1 | 0.6 |
| executing, hashing, cutting | 25 | 1.1 | 10.5 | 0.7 |
| network and log | 18 | 4.7 | about 3 | 1.4 |
| archive, index, checkpoints | 9 | 0.5 | about 5 | 0.15 |

## What to take next, largest first

The gains are estimates, unless a measurement is named.

1. **Signatures without IFMA** are two thirds of `peak`. They need a library that takes a point's coordinates and adds as fast as dalek. Ask dalek for such a constructor: hints would then save about 50 of the 200 µs.
2. **Rounds at light load** are 160 of 410 µs. Holding appends for 25 ms to the two followers that the majority does not need saved 18% in a prototype, with rounds of 2 ms. It makes each commit wait for two particular disks, and needs the simulator. Rounds of 4 ms in place of 8 took acknowledgements from 21 ms to 16, and CPU from 410 to 478, so the two targets for light load pull against each other.
3. **Statement rows and LZ4** are over a fifth of `bulk`, and all five members make the same bytes.
4. **A block that is over half full is often proved whole,** probably because whole proofs then keep too many provers busy to go back. That costs `bulk` about 600 ms from 300,000 a second on. Larger blocks would mend it, and a million a second needs them anyway.
5. **The leader's core** takes 1.7 µs a payment in `bulk`, which caps a shard near 590,000 a second.
6. **Verifiers could check signatures during the burn.** That would take about 30 ms off the wait at 30,000 a second a shard, but sends each order twice. It was not built, since it adds CPU.
7. **An HTTP call** takes about 40 µs, spread evenly over the kernel, hyper and axum's layers. Status checks by nonce share no questions yet.
8. A witness's entry takes 104 bytes in memory, where a plain account needs 56. The generator takes 42 µs a payment in `peak`, mostly to sign.
