# 311. A last backup saves what is left of each shard

The loss of one committee set every shard back to the last backup ([K2 and U3](../bugs/k2-one-lost-committee-undid-every-shard.md)). [181](181-rebuilding-a-committee.md) argued that the main shard cannot be rebuilt, but a restore needs no fence. These options were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| Rebuild the main shard in place | It must not sign a height twice, and no survivor is sure to know the last. |
| Replay the survivors' records on the old backup | It takes a second implementation of every rule, and no root checks the result. |
| Keep the lost shard's payments that others received | Their keys are lost, so their resends would pay again. A split would be kept in part. |
| **Take each shard at its own newest final block** | Every account stays under an anchored root, and the audit still adds up to the supply. |

## A payment goes by its payer's shard

A payment is kept exactly if its debit, nonce and key are kept. So the manual's rules for lost payments hold unchanged, and so does [the list of keys](310-keys-outlast-a-restore.md).

The two ends of each channel show the rest. What a source has sent and a destination has not received is in flight, as in any backup. What a destination has received and its source has not sent is *unsent*, and the restore takes it back. A payment that is both has bounced off the lost shard or passed through it, and needs nothing.

Unsent receipts are the word of two members, or come from anchored blocks in the store. The audit checks their count and sum against both ends' books.

## A bucket that has left a lost shard

Its hand-over is unsent, and its accounts are in the backup twice: in the lost shard's old state, and at their next shard. At first no backup was made. These options were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| Keep the newer copy | It has the debits and nonces of payments in the lost blocks, whose keys and other legs are gone. Their resends would pay again. |
| Keep the newer copy, less what the lost blocks did to it | An account's lost nonces would lie below kept ones, so the manual's rule for lost payments would be false. |
| Keep the older copy, and undo only that bucket's later records at other shards | It loses least. But each key must be traced to a bucket, and the audit would take the supply on the word of a list that no root covers. |
| **Save the next shard as it was just before the arrival** | Each shard is still at one anchored block, so the audit and the manual hold unchanged. That shard loses its later payments, which its feed has. |

## A payee that has spent the money

Then some final payment has no funds, and no rule can keep both it and the supply. Undoing it would spread to its own payee. So the restore stops, and the operator may have the issuer advance the money.

## It never passes for a whole backup

It has another name, the command still exits 1, and the restore wants `--partial`. A scheduled backup that runs during an outage so saves what it can, and still raises its alarm.

## Without the main shard

A shard gives the anchor of a block with the evidence for one of its records. A shard that has never made a record is at its origin, for which the genesis vouches. A block that was anchored just before the loss, and whose shard never heard so, is left out. It is in that shard's feed.
