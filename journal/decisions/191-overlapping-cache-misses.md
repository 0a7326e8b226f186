# 191. Executing and hashing: overlapping the cache misses

## The problem

[120](120-where-the-time-is-now.md) had executing and hashing at 10.5 µs a payment in `bulk`, against a floor of 0.7, and proposed flat state that is changed in place.
An annotated profile showed something simpler. Most samples sat on loads of accounts that had already been "prefetched". That was done with ordinary loads, for a whole piece at once. A piece has up to 10,000 payments, so the lines had left the cache again, and the standard hash tables could not be prefetched at all.

## What was built

No root, witness or encoding has changed: the benchmark prints the same roots and witness hashes.

- **Windows.** Execution and admission take 64 operations at a time, and ask for their memory in steps with real prefetch instructions, from the `branches` crate.
- **One compact hash index** of eight bytes an entry, which can be prefetched. It serves the open block's accounts, a block's orders, arrivals and keys, and the running balances of statement rows. A key is hashed once for all blocks.
- **A bucket's tree is one array for each stretch of numbers,** wherever that stretch begins. Before, only numbers from zero were dense, so every account that a teller opens lay in B-trees.
- Records are hashed 2,048 at a time, and climbs take no branch on whether a sibling is known.
- An account with terms is no longer copied whole, twice, to be paid.
- Small values are written without calls to copy.

## Gains

`cargo bench --bench sealing`, ns a payment. Each pair ran side by side on a busy machine with AVX-512, after the first three changes and before the others.

| Case | execute | close | hash | all |
|---|--:|--:|--:|--:|
| `peak` | 288 to 189 | 37 to 37 | 863 to 726 | 1,240 to 955 |
| `bulk` | 361 to 104 | 35 to 17 | 395 to 218 | 797 to 370 |
| `bulk-even` | 457 to 189 | 94 to 61 | 629 to 451 | 1,181 to 703 |
| `sparse` | 1,160 to 1,037 | 691 to 794 | 12,999 to 13,720 | 14,692 to 15,559 |

A keyed block of 190,000 went from 113 ms to 38 to execute, 79 to 47 to hash, and 288 to 145 to verify.
Random 40-bit numbers gain nothing. Named accounts from 10^10 on cost 2,287 ns in blocks of 8,000, and 1,110 in blocks of 125,000, before the change for terms. They were not measured before, but took the way of `sparse`.

| In a ledger, µs a payment over all nodes | before | after |
|---|--:|--:|
| Members' core threads, `bulk`: windows and the index | 6.9 | 3.4 |
| The same, keyed, with the last three changes | 9.8 | 4.0 |
| Calls to copy, keyed: writing small values | 2.1 | 1.5 |

These are single runs on the busy machine. The branch-free climbs and the change for terms showed no gain beyond its noise.

## Not built: state in place

It would save the overlay's second lookup and the store at a seal, about 0.8 of the 18 µs that are left. But queries and checkpoints read the state as of the last seal, and each would have to undo the open block first.

## What failed

- Prefetching a teller's tasks only moved the stalls to the prefetch.
- A first way to serialize requests at once was slower than the derived one. Borsh's tuples were not inlined, and a write into a slice copies "whatever fits", which is a call for each field.
- The first stretches kept a stale node when a far leaf was removed and then grown over in one update. The property test found it.
