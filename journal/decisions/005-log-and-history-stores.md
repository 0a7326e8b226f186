# 005. The log and history stores

## The problem

Every acknowledgement waits for a sync of the log on three members, so that sync must be short, also
while a checkpoint is being written. And a disk may tear a write, flip a bit or come back old.
Rejoining copes with an *old* disk, so a store has one duty under damage: to become an old disk, and
never one that has a gap in it or that never existed.

Figures marked *prototype* come from throwaway programs written before the design. The others come
from `cargo bench -p kedge-store`, three runs, on ext4 on a virtual disk of a 32-core machine that
was busy with builds (load 7 to 11). Trust the ratios more than the figures.

## The log: our own segments

| prototype | write and sync | under damage |
|---|---|---|
| raw writes to a preallocated file | 151 us | |
| `raft-engine` | 171 us | one flipped bit silently dropped 51 of 100 synced records |
| `fjall` | 169 us | one zeroed sector silently dropped 52 |

Speed did not decide it. We need to know what recovery does and to have it reported, and the
simulator must run the same code on a disk of its own. Neither library gave us that.

10,000 appends of 4 KiB, half a millisecond apart, through three changes of segment:

| | p50 | p99 | p99.9 |
|---|---|---|---|
| files that grow | 243-273 us | 485-514 us | 1.3-4.0 ms |
| **prepared segments** | 145-166 us | 306-349 us | 0.8-1.8 ms |
| the same, beside 30 MiB checkpoints synced once | 115-157 us | 394-834 us | 9.7-11.7 ms |
| ... synced every 1 MiB | 121-166 us | 606-688 us | 3.9-4.2 ms |
| ... **synced every 256 KiB** | 115-194 us | 325-465 us | 4.1-5.4 ms |

So segments are filled with zeros ahead of time and reused, and checkpoints are synced every
256 KiB. That takes the slowest checkpoint of a run from 40-54 ms to 76-155 ms, which nobody waits for.
The losers are settings (`log_spare_segments = 0`, a large `sync_step_bytes`), so the benchmark keeps
running them.

Checkpoints still show at p99.9. The benchmark writes about four a second, each replacing the last,
and the volume is mounted with `discard`. Two runs that removed no old file gave 3.4 and 0.6 ms,
at load 19. That points at the removal, but does not prove it.

Reuse has a danger: a file is full of sound records from its earlier life. Each record's checksum is
therefore seeded with the one before it, back to the header. That is not enough after damage, since
a leader sends the very same entry again and the old records would follow from it. So a start also
blanks the tail and removes every file outside the log. Segments are ordered by their headers and
not their names, so a change of segment needs no rename and no sync of the folder.

## The archive: a table of slots in each file

A replacement member writes new heights while it fills in old ones, and a start must not grow slower
with age. A file for each run of heights would need merging, and a scan of each open run at every
start. We did not build that. Instead a fixed range of heights shares a file that begins with a slot
for each, so any order of arrival is the same case, and a hole is a blank slot. Slots are written
only after their records are synced. That costs a second sync, off the hot path, and means that a
start reads no record. (A record has since become [a list of parts](020-moving-buckets.md#buckets-of-any-size).)

With records of 200 KB: 0.54-0.68 ms to put and sync one, 46-55 us to read one from the page cache,
and 0.5-0.6 ms to open an archive of 2,000.

## The history index: `fjall`, checked from outside

| prototype | rows a second |
|---|---|
| `fjall` 3.1: one worker, 16 MiB memtable, partitioned filters and indexes | 391,000 |
| `redb` | 47,000 |
| RocksDB | not run: it needs libclang to build |

With our rows (17-byte keys, 8-byte values, 3,000 a batch, 9 million in all) it takes 565,000 to
639,000 a second, and a seek takes 13 us. Opening it straight after that burst took 3 to 4 s, so a
node should not make voting wait for its index. (Those rows have since given way to far fewer:
see [019](019-indexing-blocks.md).)

The index can be rebuilt, so losing it is harmless. Losing a batch from its *middle* is not: a
statement would silently lack a line. Two things in `fjall` needed guarding.

- **Its journal can drop a batch and keep later ones.** Each batch now writes its number to a ring of
  65,536 rows, which a start checks. With that check taken out, the test that flips bits in the
  index's files fails.
- **It does not check its manifests.** We had assumed that everything but the journal was checked.
  Flipping bits in every file showed otherwise: one flip in a manifest aborted the process, by a panic
  inside a panic, and would have done so at every start. `fjall` stores a checksum for each manifest
  and never reads it, so we do. This ties us to its layout, and the version is pinned to 3.1.

After that, 28,130 flips spread over the files of a small index each left the first so many
batches, or were found out. (That is `damage_to_any_file_leaves_the_first_batches_or_is_found_out`
with its step narrowed from a twelfth of a file to a nine-thousandth.)

One gap is known. A batch's sequence number in the journal has no checksum, so a flip there might
reorder two batches that write the *same* key. Rows that are written once are safe from that, and so
is a row that every batch writes.

## Can the tests fail?

Eight bugs were planted, one at a time, and `cargo test -p kedge-store` caught each: an append that
does not sync; a start that does not blank the tail; a start that does not write again what it read
after a failed sync; segments linked by number alone; slots written before their records are synced;
a reader that takes a rename for damage; a checkpoint renamed before its sync; and no check of the
ring. The log's model test has passed 200,000 random histories, and the archive's 100,000.

The log's model corrected our own description. We had written that a start always finds the log as it
was after some write. If the *first* segment is lost, it finds a later ballot and no entries, exactly
as if that segment had been discarded. That forgets entries, as any old disk does, and invents none.
