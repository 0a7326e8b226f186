# 161. Names and holds are derived from the accounts, and leaders deal the slots

The rules had holds and names, but no node could choose a slot, find an account by name, or list holds. [The page on keys](../../docs/internals/keys.md#new-accounts-names-and-holds) has what was built.

| Question | Options | Choice |
|---|---|---|
| Where is the index? | In checkpoints and parcels, or rebuilt from the accounts | Rebuilt. Nothing new is stored or moved, so it cannot differ from the accounts. The price is time at a start and at an adoption. |
| When is it rebuilt? | At a bucket's first use, or at once | At once. One batch of names touches most buckets, so waiting would only move the stall into a payment. The lazy form was not built. |
| How does a new leader find a free slot? | After the highest, or by a doubling search from `first_dealt` | The search. One account with a very high number would otherwise use a bucket up. |
| How does a caller learn a hold's nonce? | A new record, or members work it out | Members do. A record would have changed pinned bytes. |
| Can an appointment give a name? | Yes, or no | No. Members can skip a request whose name is taken, but nothing can skip an appointment. |
| How far back does a deep lookup go? | All history, or from a block that the asker names | From a block. Otherwise the first pruning would end all refunds for good. |

## Cost

Indexing 8 buckets of 250,000 accounts on one thread, in the test profile. Three alternate runs, at a load of 86 on 32 cores.

| | A line at a time | In bulk | Memory, in bulk |
|---|--:|--:|--:|
| A name | 248, 244, 264 ns | 145, 176, 139 ns | 20 bytes |
| A live hold | 3,482, 2,547, 2,940 ns | 406, 465, 432 ns | 92 bytes |

A plain account costs nothing. An adoption is indexed on the core thread, so a million names stop a member for about 0.15 s. Indexing parcels as they are staged would avoid that, and was not built.

Each piece is also searched for names, slots and releases. That took 10 ns for each signed batch of orders, and 5 ns for each keyed payment, in one run.

## Wrong guesses

- Holding an order back while its own signer's requests were pending seemed enough. But a pending rekey makes the order void, and the new owner's request can then take its nonce with the same terms. So a rekey holds orders back too.
- A leader cannot tell an opening that was rekeyed since from one that lost its number. The client reads the statement's first line, and so the `Node` service still goes by the present owner.
