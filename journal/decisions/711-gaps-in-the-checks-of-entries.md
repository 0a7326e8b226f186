# 711. Four gaps in the checks of entries

## The problem

[Entries that travel](670-entries-that-travel.md) and [debts](671-debts.md) were built with four things left unchecked. One of them hid a missed limit.

## A backlog counted an entry as one receipt

An entry takes one number in its channel, and up to 75 receipts' room. Bundles and blocks counted its weight, but two limits counted numbers.

| Limit | Stated | Entries of 64 steps could take, by arithmetic |
|---|---|---|
| `limits.window_receipts` | 50 MB for 63 sources | 3.8 GB |
| `limits.channel_receipts` | 65,536 receipts, which are 3.2 MB in memory and in each checkpoint | 240 MB for each stopped destination |

| Option | Verdict |
|---|---|
| State larger limits | That only weakens the promise. |
| Give an entry as many numbers as it weighs | It changes tickets, tallies and every reader of them. |
| Add up the waiting bundles' weights for each piece | A stopped destination can have 65,536 bundles, and the leader would visit them all every few milliseconds. |
| Keep a running total of the entries' extra weight in the outbox | **Chosen.** It is derived when a checkpoint is read, so no format changes. A channel with no entries has an empty list. |

The source uses the same weights to fill a pull's window, and to end a standing pull. Otherwise a pull would stand for 2 s while a few hundred long entries made a healthy channel look full.

## The other three

| Gap | Now | Found |
|---|---|---|
| The tamper tests forged no entry's first shard, because their bundles held three receipts at most. | A quarter of the histories have bundles of five. Sixteen new kinds forge the passport, the legs, the key, later steps, the right to bind and the length. | Nothing |
| The independent checker of evidence knew no `debited` or `resolved` record, nor the header of a ledger with debts. The manual's layout lacked the records too. | Both have them. A test reads each end of a leg, and flips every bit. | Nothing |
| The simulator's bank drew a loan in a tenth of its journeys and never met a rebuild, and its marketplace had no debts. | `scenarios/stored/debts.rs` has the bank lend through three moves and rebuilds. It also has a marketplace set limits and force payments and refunds through tellers, in a storm. | Nothing in the ledger, in 150 seeds of each |

Two of the first 100,000 tampered cases could not be built, since none of their 16 histories had long bundles. A case now tries 96. It also used to leave its history to the rest of its batch, which would have given most other kinds only long bundles. It now keeps that history aside.

Three of the bank's 150 seeds failed at first, by a fault of the simulator. Its operator went on believing a hand-over that a rebuild had lost, and then ordered the bucket away from a shard that never had it. It now forgets such moves, and those seeds pass.

The marketplace still meets no rebuild at random, since its judge excuses no lost answer. The stories in `travelling.rs` do that at fixed points.
