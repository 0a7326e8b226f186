# 081. The upgrade from 9ce1192c is one write, after a trial start

## The problem

An upgrade was a backup and a restore, which lost all history, the ledger's identity and every safe retry.
Migrating a folder in place cannot be undone, so a node must know beforehand that the new build can run on it.

## The migration

The plan was an ordered list of steps, one for each kind of file. None was needed. Old checkpoints, logs and archives are read as they are, and the index is built again from the archive.
So the migration replaces the identity file, and the old index is then removed in the background. Nothing records that a migration has ended: a later step would run at every start, and do nothing once its files are gone.

## The trial

| Option | Why, or why not |
|---|---|
| A read-only checker for each kind of file | It is a second reader, which can pass where the start fails. |
| Copy the folder, and start on the copy | It takes as long as the history is, and as much disk. |
| **The real start, on a copy-on-write view** | Chosen. The checkpoints and the index were both rewritten afterwards, and neither needed code for the trial. |

Opening does not show that the log can be read, because an entry that does not decode is applied as nothing. So the trial also decodes every entry, and 256 archived blocks.
Beside 15 nodes of 9ce1192c that were paying and checkpointing, 180 of 180 checks passed.

A node makes the trial itself before it migrates. That loads the accounts twice, and nearly doubles the pause of a large shard. It stays, because otherwise one forgotten check could leave a folder that no build starts.

## Times

`python -m testing.frozen.rehearse`, with release builds of 9ce1192c and cfc3a5fa, one shard, folders in memory, and the old build as the client at 200 payments a second.
Upgrades and plain restarts alternated. Times are wall seconds from stopping the old build. Every payment of every run was credited, and each audit passed.

| Ledger | Load average, 32 cores | Upgrade: first final payment | Oldest outcome and statement | Restart of the old build |
|---|---|---|---|---|
| 2 million accounts, 4.8 million payments | 36 to 69 | 4.7, 4.7, 3.5 | 11.8, 10.1, 10.4 | 4.0, 2.5, 3.4 |
| 16 million accounts, 20,000 payments, no checkpoint yet | 80 to 135 | 22.2, 26.9, 18.8 | 22.3, 26.9, 18.8 | 14.7, 12.5, 9.6 |

Payments did not wait for the index. That no start reads more for a longer history, apart from the names of its files, is from the code: nothing longer was run, and no real disk.
**Old statements and outcomes do wait,** on all five members at once, at about 700,000 payments a second. Building the new index beside the running old build would end that, and is not built.

## A wrong guess: the new index is larger

It took 498 MiB where the old took 193, beside an archive of 425. Five members that fill their disks together would stop their shard after the way back had closed, so the trial now checks for room.
A multiple of the archive's size was the first idea. But that multiple was 0.7 for `scatter`, 0.8 to 1.0 for `hot-payer`, 1.2 here, and 2.7 for `bulk` on 200 accounts.
Bytes a record were steadier, at about 70 to 109. So the trial counts the records in its sampled blocks, and allows 128 bytes each. It gave 584 MiB here.

## Old and new nodes together

Seats of a live ledger of two shards were killed and upgraded two, one and two at a time. The old three went on paying, no committee had a leader with three new, and a payment was credited 0.6 s after the last had started.
All 8,994 payments of the load were credited, and the audit passed. Fourteen commands of the old binary then worked against the new nodes.

## Where level 2 begins

The plan had each shard log that height. The chain keeps the first block that holds a key instead, which replay sets alike on every member, so no entry is needed.

## What is lost

Only the old index knew which accounts had no line in blocks that all five members had lost. After the migration, every statement on that shard shows the gap.
