# 094. A backup holds every payment that was acknowledged before it began

`kedge backup` copied the newest anchored height. A payment within a shard is credited when it is acknowledged, and anchored only once its block is proved.
With proofs of one second, a backup that began after `credited` lacked the payment, and said `ok`.

| Option | Why, or why not |
|---|---|
| Warn | The payment is still lost at a restore. |
| Wait until the ledger is at rest | A busy ledger never is. |
| Wait for the heights in `kedge status` | A status is one member's view, and a deposed leader's is stale. |
| **Ask each shard's feed for records above its anchor** | Built. A read of the feed shows all that was acknowledged before it began, or is refused. |

The command finds a height above which each shard has no record, in steps that double so that it overtakes a busy shard. It then waits for a cut that covers the records up to there.
An idle shard may never reach that height, so a cut also counts if the feed has no record in between.

**Cost.** A backup of a busy ledger begins a few blocks later. While a shard cannot answer or cannot anchor, no backup is made, and the error gives the `--at` that copies what is final.
So the test of abandoned drafts, which pauses a whole shard to hold two backups in mid-copy, now gives `--at 0`.

Payments made after a backup are still lost at a restore (RE34). Only storing final blocks as they are made narrows that.
