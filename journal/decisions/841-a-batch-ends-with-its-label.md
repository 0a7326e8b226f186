# 841. A batch of payouts ends with its label

## The problem

[820](820-payout-files-with-no-classifier.md) put a run's name in each payment's metadata, which only the block has. Blocks are evicted long before the index, so [a file could not be paid while the store was down](../bugs/ye6-a-payout-file-needed-the-store.md). And a file with no name left no trace, so [next month's file took its payments for its own](../bugs/ye4-a-payroll-was-called-paid.md).

## Options

| Option | Why not |
|---|---|
| Believe `--after` about batches that cannot be read | January's payments look the same as this very run's, respelled. It would pay twice. |
| Ask for `--after-checking` during an outage | It is safe, but payments are promised to go on. |
| A payment to itself as a marker | It takes a nonce, and shows on the statement and in events. |
| Keys of the lines that follow from the run | Two copies of a file would take each other's outcomes for their own. |
| Refuse a named file's line if anything outside a run has its reference | That ends two promises: a bill that was paid by hand counts as paid, and so does a file of 4a168be5. |
| Send every line in a batch | A short file's nonces would change. |

## The choice

A batch ends with a check that has no bounds. Its key follows from the batch's nonce, its digest is the run's reference, and its place is the batch's end. A key's row leaves the disk together with the statement's lines, so whenever the statement can be read, so can the label. One lookup serves a whole page. A batch with no label is no run's, so those of 4a168be5 and of tellers need no block either.

A file with no name has a fixed label, and uses it as the salt of the lines that go singly. Copies of the file still sign the same bytes.

A name of over 12 bytes is a hash in the label. The command reads such a name from its block only to show it in a refusal. At level 4 a digest has no room for a label. The batch then ends with a cancellation, which says that the block must be read.

## What it costs

A batch has two lines fewer, and one more key. A single line of a file with no name has a second order, which never runs. A named file asks the block of each single payment outside any run that it would take for a line's, which needs the store if that block is evicted.

At first the command went through all lines for those after every batch. That took its CPU time for 100,000 lines (`scripts/payout_file.py`, a development build) to 2.9 to 3.3 s. It now takes 2.1 to 2.3 s, against 1.6 to 1.7 s for a release build of 6b93d850. The two builds differ as much on a file that is already paid. The machine was too crowded to compare the times: 10.6 and 10.9 s, against 5.6 and 9.1 s.

## What cannot be fixed

Two files with no name and the same lines are one command on one input, which must be safe to repeat. A text that 4a168be5 has paid is paid once, ever, as it promised.

## What is left of ZK4

A line whose payer has left the file is found only among its payee's newest lines. These ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Read each unpaid line's payee to its start, or to the start of the `--after` run | Every new file would read all of a busy merchant's history, and would need the store for it. |
| Note the file's payers in each label, and search only if they differ | No label is seen once every paid line's payer has changed, which is the case of a file with one payer. |
| Index labels by run across accounts, as refunds are by leg | It finds the payers. But every new file would ask all shards about all their history, so it would stop with any shard, and with the store. |
| A register of runs in one account of the owner | A key has no account of its own, and the command cannot open one. |
