# 312. A restore reads what has survived of the old ledger

A restore knew only its backup. It revived a replaced key ([U24](../bugs/u24-a-restore-undid-freezes.md)), credited a payment that had come back ([RV11](../bugs/rv11-a-restore-credited-a-return.md)) and forgot an old backup's keys ([U10](../bugs/u10-a-restore-forgot-keys.md)), while the object store had all three facts. [A last backup](311-partial-backups.md) helps only an operator who takes one and wants its state.

So `kedge restore` reads the final blocks in the old store and in any data folder on its machine, and a newer backup beside its own. Each block is checked against its anchor. It needs no replay, since a block's events name each change.

## What to do with a later change

These options were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| Refuse any backup that is not the last word | An older backup is the way to undo a theft, and every backup is to be tried. |
| Freeze every account until the operator has looked | The release promises that a restored ledger pays. The operator knows no more than the restore. |
| Carry the new owner over | A thief who rekeyed an account would keep it. |
| **Take rights away, and grant none** | An account with a new owner is frozen. That is safe whichever key is the thief's. |

A thief's freezes and dismissals outlast the restore too, unless it has `--backup-only`.

## What failed

Data folders were expected to do as well as the store. A test showed that they lack the newest blocks: an archive's records are readable only after its next sync, and until then are only in the log. At first the restore only warned of that. It now [executes the log](../bugs/tw2-a-restore-ignored-logs-and-deposits.md). Reading the requests in a log without executing them would need no memory, but would take a declined freeze for a real one.

A store that cannot be reached stops nothing, since a restore from the backup and the genesis alone is promised. One that fails halfway does stop it.

**Not measured:** the time for a busy day's blocks. They are read 16 at a time, one shard after another.
