# 255. Timing a shard with 500 million keys

| Option | |
|---|---|
| Pay them | 40 minutes, and five disks of history |
| Time the table alone | [103](103-one-index-of-sorted-runs.md) did. It says nothing of a shard's capacity. |
| Smaller index files, so that 74 are full sooner | That changes the merging in both arms. |
| **75 generated files, over a real ledger's first 3,968 blocks** | Built. Each aligned span has 15, one too few to be merged, so the index keeps its default settings. |

`scripts/old_keys.py` at 71e6aae3, on 12 cores, with 240,000 keyed payments a second offered for 8 s. Every balance was right.

| | No keys | 500 million, cached |
|---|---|---|
| Final a second, up to the last | 205,334, 207,024, 205,191 | **89,491**, 195,534, 193,991 |
| Final p99, ms | 2,863, 2,060, 2,019 | 15,163, 2,480, 2,693 |
| The nodes' CPU a payment, with proofs, µs | 41.3, 36.4, 37.2 | 87.1, 44.7, 44.0 |

The first pair ran just after 25 GB were written, while the host kept the cores waiting. The other two lose 6%, against a limit of 15%.
That may flatter: the shard with no keys was only just full, and the CPU rose by a fifth.

With no file cached at first, 40,000 a second had a final p99 of 1,644 ms. At 4,700 a second, a status check's p99 was 19.1 ms cached and 17.1 ms not, against 20. Those are one run of 5 s each.

**Not measured:** capacity when the files do not fit in memory, and a check of an old key. About one new key in 13 falsely matches one of 75 filters, and then reads pages, so the disk may set the limit. The generator's checks are of keys a second old.
