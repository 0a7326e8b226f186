# 245. What the object store costs, and where `peak` goes with IFMA

Nothing was changed for either. The targets of [193](193-what-is-left.md) are still missed.

## The store

Keyed batches seemed to lose a fifth to the object store of `kedge dev`. These runs of `keyed.py --seconds 8 batches=300000` took turns with and without `objects.url`, on a quiet host without IFMA. Every balance was right.

| | With the store | Without |
|---|---|---|
| Final a second | 218,000, 254,000, 232,000 | 244,000, 245,000, 242,000 |
| Nodes' CPU with proofs, µs a payment | 40.9, 34.9, 36.5 | 37.2, 36.7, 37.5 |
| Final p99, ms | 5,517, 2,808, 2,767 | 3,535, 3,123, 4,162 |

The medians differ by 4%, which is within the spread. In a profile the store's threads had 2% of the nodes' CPU. So the earlier loss was probably the busy host's.
Nodes and tellers take 42 µs a payment. For 380,000 a second, 12 cores allow 31, with the generator.

## Profiles with IFMA

These are parts of the nodes' CPU at b3b0b9a7, in one profile each of 5 s, with proofs of 50 ms. The machine had a load of over 160, so only the proportions mean anything.

| Threads | `peak`, 25,000 a second | Keyed batches |
|---|--:|--:|
| Members' signatures | 24% | 4% |
| Verifiers, and the pools that share signatures and hashes | 20% | 17% |
| Executing and sealing | 18% | 21% |
| Network and log | 13% | 17% |
| Archive and index | 9% | 25% |
| Proving | 12% | 9% |

No function of the nodes' own work has over 6%: square roots in `peak`, and LZ4 in batches. So no small change is left that would gain much.
Light load, `bulk` and the slow first second were not worked on. In six runs of [244](244-single-calls-with-reads.md) at 18,800 a second on the quiet host, the first second was no slower than the rest.
