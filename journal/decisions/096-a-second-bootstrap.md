# 096. A second bootstrap keeps the ledger's id

What is left of [CL16](../bugs/cl16-bootstrap-from-a-backup.md): every data folder and every `has-run` mark is gone, the operator's folder is from before the first start, and the operator
gives `--never-started` falsely. The ledger starts again under its id, and calls a final payment `unused`. The payments were lost with the disks. The added harm is that old signed orders are valid again, and clients see no change.

A review proposed two fixes. Neither was built, and what follows is argument, except where it names a run.

## Draw part of the id at the bootstrap

A second start would then be another ledger. That is sound, so "impossible" was too strong. But the id is the hash of the genesis, and is needed before the bootstrap:
certificates, tokens and data folders name it, and the operator's signature on the word to start covers it. So there are two ways.

| Way | Why not |
|---|---|
| `bootstrap` makes a new genesis | Every node needs new files in a folder that is read-only to it, and every client that has a cluster file or token needs another. That is `init` again, which the operator can already run. |
| A second id, drawn at the start and kept in the log | It helps only if orders and anchors are signed over it, which changes what is signed. A client that reads it from the ledger reads the new one after the second start, and notices nothing. One that pins it needs a file made after the bootstrap, so `genesis.bin` no longer suffices to check evidence. Existing ledgers gain nothing. |

## Have the main shard log each shard's start

In this case the main shard's log is gone too. Where it survives, members already ignore the word once they hear of an anchored block of theirs.
The entry would add only a shard that lost five disks and five marks before its first anchor, so no final payment.

## Refuse `--never-started` for the main shard

This would stop the case above in a few lines, since whoever cannot know must run `init` again and gets a new id. But it ends the documented way of running `init` on one machine and `bootstrap` on another.
Where inode numbers are not stable, the folder always looks like a copy, and no ledger could ever start. A snapshot of the operator's whole disk would still pass with no flag. So it was not built either.

## What was built

The search found a way that needed no flag. `operator/unstarted` named its folder, so it was void in a copy, but valid again when a backup was put back into the same folder, as `rsync --delete` does.
In a run with the list put back and all disks and marks wiped, plain `bootstrap` exited 0, and a final payment was `unused`.

The list now names its own file too, by inode and time of birth. Each change makes a new file, so an older content matches no file that can hold it. The same run is now refused.
A list from 9ce1192c has no such line, and is read as before.
