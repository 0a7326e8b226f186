# 723. A restore executes a log only if it can add a block

## The problem

`kedge restore` of 16 million accounts took 2,065 and 2,129 MB, where earlier runs had taken 69. It was no accident. Since [TW2](../bugs/tw2-a-restore-ignored-logs-and-deposits.md), a restore executes the log of any data folder on its machine, from that member's checkpoint, with the whole shard and its trees in memory. It did so even if the backup had every block.

## The options

| Option | Why, or why not |
|---|---|
| Keep no trees between blocks | It saves half, which is no bound. Even traffic touches every bucket, so each block would hash the whole shard. |
| Load only the accounts that the log names | No root could be checked, and moves and sweeps read whole buckets. It would be a second executor. |
| **First count the blocks that the log can make** | That takes the checkpoint's head and the sizes of the log's pieces. |

The count is an upper bound: it packs the pieces between two seals as the executor does, and takes every seal to have had its effect. If the backup, the archives or the store have all those blocks, the log is passed over. Any damage or doubt has it executed as before.

## The result

The trial `a_large_ledger` restores 16 million accounts beside the data folders of a ledger at rest. It took 95 MB in one run, against over 2,000 before.

## What is left

A log with payments that nothing else has is still executed, which is the usual case if nodes crashed under load and their folders are brought. With 1.5 million accounts that took 207 MB more than `--backup-only`. A partial backup of a lost shard also holds that shard. So B39 stays open for both.
