# 848. What is left after a disaster, and why

Each has an expected failure.

| Id | Is a fix possible? | What was done |
|---|---|---|
| ZF8 | [No](845-a-restore-says-only-what-it-knows.md#no-teller-can-refuse-a-lost-sweep-that-nothing-shows) | |
| YF5 | Yes, if a backup read each refund's request, and not only its records | [Every leg that is named by its own id has its effect.](../bugs/yf5-an-old-refund-had-no-effect.md) No money moves wrongly. |
| X10 | [No](../bugs/x10-a-short-backup-did-not-say-so.md#no-more-is-possible) | |
| X11 | [Not for an old ledger that reaches no store](846-one-of-a-family-runs.md#what-is-left) | Two restored ledgers now find each other. |
| RV10 | [No](../bugs/rv10-a-backup-without-its-roster.md#what-no-restore-can-know) | A flag was weighed. It would stop a whole backup of the first release, which must open for good, to save a currency's name. |
| TU5 | [Only by refusing honest imports](../bugs/tu5-a-padded-name-was-funded-again.md#what-is-left) | Nothing |
| K21 | [Only by breaking programs that follow the released pages](813-no-lease-for-a-shard.md#k21) | Nothing |
| K22 | Yes, by [a lease](813-no-lease-for-a-shard.md#k22) | [A trial](849-a-lease-was-tried.md) ended the stale balances, but also the last backup of a ledger that had lost its main shard and its store. |
| TO6 | Yes | It was worked out on paper, and not built. |

## TO6

A bucket that has left a lost shard is in the backup twice, and [its next shard is set back](311-partial-backups.md#a-bucket-that-has-left-a-lost-shard) to before it came. Two ways to keep that shard were worked out.

**Keep the newer copy if the lost blocks did not touch the bucket.** The hand-over's summary shows that, and nothing need be undone. It would pass the expected failure, whose bucket is idle. But a bucket is a 4,096th of the ledger, and is seldom idle from one backup to the next. So it would hide the bug, and not fix it.

**Keep the older copy, and treat the bucket as a lost shard of its own.** Payments to it since the arrival are then in flight, and those from it are unsent. The present code finds both from the two ends of each channel, and its audit checks their sums against anchored books. A payment within a shard has no channel, so each of these needs a new rule, which no root would check:

- Payments and returns between the bucket and the rest of its shard.
- An entry with steps in that bucket and another of the same shard, which must be undone whole, and has no ticket to be followed by.
- Loans from the ledger to its accounts, which the shard's books count.
- Its keys since the arrival, which must be freed. One that comes from an index does not name its account.
- Freezes of its accounts before the cut, and any further move.

A mistake in any of those makes or loses money unseen. What is there now loses nothing once callers have followed the manual, and takes a ledger with no store, or one whose store is lost too.
