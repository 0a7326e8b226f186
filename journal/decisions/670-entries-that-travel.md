# 670. Entries that travel, and a ceiling

## The problem

An exchange, a sponsored fee and a journal debit accounts in several buckets. A teller drove the exchange in two requests through a till, and a teller that died between them left the work to a sweeper. Nothing else could debit two buckets at all. The aim was all or nothing with no driver, lock or two-phase commit, at no cost to a plain payment. [The mechanism](../../docs/internals/entries.md) is in the manual.

## What was chosen

| Question | Choice | Rejected, and why |
|---|---|---|
| How an entry is sent | One item with one sequence number, in a second list of the bundle that is written only if it is not empty | A train of receipts, one for each leg: a bundle could end inside it, so a shard would keep half an entry. A variant of `Receipt`: each receipt would be as large as a pointer allows and no longer `Copy`. Bundles of their own: each entry would cut a channel's bundle in three. |
| What a block says | Small records, one or two for each step, closed by a `Stayed` | One record with the whole entry. Every record would have grown, or lost `Copy`. |
| When payees are credited | Only in the last visit, even if they are on the first shard | Crediting early. Amounts would then depend on where buckets live, and a failure would have to take money back. |
| What the key says | `Done`, once the first shard has run its steps | A third outcome. The key's record is final long before the decision, so it could never be brought up to date. |
| A full channel on the way | It declines the entry. | Waiting, which would stop the channel that the entry came by. |
| Where `remote_debits` and `max` live | A bit and a role, in terms that stay 48 bytes | Wider accounts. The price is that a funded overdraft and a `max` exclude each other. |
| An undecided entry in a backup | Its legs go back, and its key is left out of the list of old keys. | Listing the key as not carried out. The caller would then need a new key for one kind of request, and the old one for all others. |
| Money in old tills | The teller's sweeper gives it back, by a binding payment. | An input of the leader's. A level-4 ledger needs the sweeper anyway. |

A credit to an account with a `max` may come back, and a rebuild could decide that otherwise. So it is unsure until final, as is every arrival of an entry. Setting a `max` waits for the credits that a channel's range has already promised.

## Wrong guesses

- That the leader would have to hold back orders by nonce while an entry was undecided. A debit takes its nonce at once, so an order only has to read that record as a conflict.
- That a partial backup keeps an entry whole. A lost shard can hold some of its debits. The restore then refuses the key and lists the reversed legs, since running it again would debit the others twice.
- That a key's `Done` could go into a backup as it is. A restored teller then said "carried out" of an entry that a later shard had declined. A backup now keeps the decisions too, and the restore joins them with the keys.
- That new records could be hidden from readers of one currency, like other new kinds. These move money, so those readers' books no longer added up.

## What a plain payment pays

Its bytes and memory are as they were. Its instructions grew, by Callgrind on one block of `benches/bulk.rs` with `uniform-keyed`:

| Instructions a payment | Execute | Verify |
|---|---|---|
| Before entries and `max` | 1,837 | 10,835 |
| After | 1,912 | 10,894 |
| Before [debts](671-debts.md) | 1,912 | 11,024 |
| After | 1,978 | 11,110 |
| With a short way for one payment, which is other work | 1,438 | 10,405 |

## How it is tested

The model in `testing/model` has its own entries, and shares no code with the ledger. Random entries run against it in `crates/proof/tests/requests`, on several placements of the buckets, and in the simulator's storms, through moves and rebuilds. The tamper tests forge arrivals and departures. They do not forge an entry's first shard, because their history's bundles are too small for one to set out.
