# 114. Accounts stay in shared pages, now packed, and hashing stays far from its floor

Executing and hashing were put at over 20 times their floor, and flat arrays changed in place were to close that. They did not: a page that no snapshot shares was already changed in place, and [layers](113-layered-checkpoints.md) took the snapshots away.

`cargo bench -p kedge-ledger --bench sealing` gives a thread's CPU time. These are ns a payment, as execute + close + hash, and medians of five runs (three in the last two rows). The builds ran side by side on a machine at a load of over 100, and runs varied by a quarter, so only the middle terms and the first row show a clear gain. All builds gave the same roots and witnesses.

| | before terms | with terms | packed pages | one climb, loading ahead |
|---|--:|--:|--:|--:|
| `peak` | 487+193+1,930 | 592+298+1,920 | 579+96+1,959 | 481+96+1,679 |
| `peak-even` | 684+327+2,468 | 730+470+2,458 | 757+142+2,571 | 569+148+2,377 |
| `bulk` | 375+105+623 | 389+134+619 | 404+41+641 | 455+49+587 |
| `large-even`, 16 million | 764+593+3,027 | 1,358+973+3,957 | 922+213+3,147 | 653+221+3,397 |
| `sparse` | 1,263+755+15,657 | 1,585+1,001+15,783 | 1,296+548+17,343 | 1,082+499+16,913 |

- **Packed pages** have a bitmap and no tag beside each account. Closing a block writes only balances and nonces, and costs a third. A member at rest went from 2,218 to 2,052 MB.
- **Loading ahead** saves a fifth of executing with small blocks, and nothing in `bulk`, whose accounts are mostly cached. For the trees it gained nothing clear, by itself or with one climb for proof and update.
- **One map for a sparse tree's forks** saved memory, and cost 8% until a fork was again looked up before the leaves: 15,359 against 15,565 at first.

## The floor

Timers around each stage of hashing, in ms a block, in one run:

| | BLAKE3 on nodes | loading nodes | gathering pairs and siblings | account leaves | lists of records and pieces | the rest |
|---|--:|--:|--:|--:|--:|--:|
| `peak-even`, 8,000 | 1.6 | 2.3 | 3.1 | 1.2 | 1.3 | 3.3 |
| `large-even`, 8,000 | 3.1 | 5.1 | 7.7 | 1.4 | 1.4 | 4.4 |
| `bulk`, 125,000 | 4.8 | 6.7 | 6.3 | 5.7 | 17.9 | 13.2 |

A `peak-even` block needs about 130,000 compressions at 19 ns, and 4,000 roots at 100 ns that cannot be hashed in lanes: 360 ns a payment, against 1,680 measured. The gap is cache misses and copying, spread over every stage.

Not tried: one array for each tree, in blocks of levels; hashing pairs where they lie; a witness entry smaller than its 104 bytes; and encoding records faster, which is the largest part in `bulk`.
Dropping the lowest levels of hashes would halve memory, but was computed to add a fifth to hashing.
