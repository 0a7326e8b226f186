# ST9, TO1. The pruned height was lost with the index

## How it showed

**Found by** an independent review of 38db579.

A shard had pruned 16 blocks, and its retention was turned off again. With one member down, two lost their index. Both waited for
ever for the blocks that they had deleted themselves, and indexed none of those that they had.

## Cause

The height was kept only in the index, which is wiped on any damage.

## Fix

The height is also written to the file `pruned` before any archive file is removed, and a member starts from the higher of the
two.

That brought a bug of its own, TO1: a disk that was quite full could not be pruned, because the file needed room first. On such a
disk the archive files now go first, and the index holds the height meanwhile.

## Cost

Each pruning writes and syncs one small file.

## Tests

- `a_member_that_loses_its_index_still_knows_how_far_it_has_pruned`
- `pruning_makes_room`, for TO1

## Review

An independent review read the order of the note, the index and the removals, and found no fault.
