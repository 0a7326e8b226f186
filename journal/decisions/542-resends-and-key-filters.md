# 542. What a resend costs, and a week's key filters

## Resends

At 1858dafc a resend cost members three times what its payment had, so a burst could feed itself. `scripts/resends.py --batches 60` pays 60,000 transfers on two shards and sends them again. These are the members' µs for each, in single runs on a busy machine.

| Transfers | New | Again at once | Again 5 s later |
|---|--:|--:|--:|
| One leg | 43 | 8.6 | 6.5 |
| Four legs (`--legs 4`) | 118 | 143 | 132 |
| Four legs, with the last blocks kept decoded | 107 | 39 | 36 |

A key's row now has a full digest, which settles a single payment. A split needs its block for its other legs. A question covers 256 requests, and the profile showed each decoding the whole block again. So members keep the last three blocks that such long questions have read, and forget one for each new block. Ledgers that are still at level 4 have short digests, and read blocks for single payments too.

## Filters: not worth a new layout

A spike had shown 10 to 14 µs a key for 75 filters, against 1.2 to 1.8 with each key's lines side by side. But it did not prefetch, and the index does. The same spike in C with prefetching, over 1 GB, in µs a key for lookups of 40 keys:

| Layout | Small pages | Huge pages |
|---|--:|--:|
| A filter for each run, as today | 1.77 | 0.91 |
| Eight runs side by side | 0.86 | 0.77 |
| All 75 side by side | 0.85 | 0.79 |

That would save 1 µs at each of three members, or 2% of a payment, and needs filters of one size or a padded copy in memory. It was not built. The one key in 13 that matches a filter falsely, and then reads pages, probably costs more than the filters do. That was not measured.
