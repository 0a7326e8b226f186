# 720. A restored key has its entry's decision

## The problem

An entry that travels uses its key on its first shard, and is decided on its last. A restored teller called some entries carried out that the last shard had declined. [The check](690-checking-entries-that-travel.md) named one cause, and reading found two more.

| Cause | Why the answer was wrong |
|---|---|
| The deciding block was evicted or pruned | The backup took such blocks from the index of keys, which had no decisions. A key with no decision counted as done. |
| The first block was evicted | The index called the key done. Its hash had another form than the decision's, so the two were not joined even if the decision was read. |
| The deciding shard had used no key of its own | A shard's window began at its first key. An entry that ends with a check needs no opt-in there, so the backup read nothing of that shard. |

## The options

| Option | Why, or why not |
|---|---|
| Read evicted blocks from the store | A first backup would fetch up to a week of blocks, and fail while the store is down. It does not help with a lost block. |
| Call every key from an index unknown | Plain payments would lose their true answer. |
| Guess from a row's shape which keys set out | A row with no payment and four records can also be a change of several accounts, so a level-4 ledger would send a value that old programs cannot read. |
| **Put both halves in the index** | A key's row says that its entry set out, and a decision has a row under the same fingerprint. Lookups pass over decisions. |

The new field is last in a row, and packing leaves out zeros at the end, so all other rows keep their bytes. A listing's flag became an enum whose first two values are the flag's. Only entries that travel make the new values, and those need level 5. A decision now also starts its shard's key window, which keeps its block from being pruned early.

A key that set out and has no decision gets a third answer, which says that its outcome is unknown. It is a `detail` of `restored_ledger`, like the other two, so no client changes. A decision is later than its departure, so this takes a key older than the window's hours, or a block that is lost along with its index. A partial backup also gives it for an entry that a lost shard split before its decision.

## What is left

A decision does not say which use of a key it ends. If a caller uses one key for two entries, more than a window apart, and the backup has only the first one's decision, the answer is that of the first.
