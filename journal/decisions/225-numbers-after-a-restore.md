# 225. A restored ledger deals its accounts from a fresh range

**Problem.** A leader deals the lowest free slot from `accounts.first_dealt` on. After a restore, the numbers of accounts that were opened after the backup were free again, and went to the next names of
their buckets. Callers keep those numbers, and the restore's steps have them send lost payments again, so they would have paid strangers. A custodian owns both accounts, so comparing owners shows nothing.

| Option | Cost |
|---|---|
| Have the operator reopen each lost number | The lost shard's openings are in no feed. |
| Go on a fixed distance above the backup's highest number | Two restores of one backup deal the same numbers. |
| **Go on at a random place, 1% to 25% of the way to 2^40** | Two ledgers that are restored from one topology overlap with a chance of their new accounts in 2.6 x 10^11. |

These were reasoned, and only the last was built. A lost number now pays nobody. `kedge last-resort rebuild` does not renumber.
