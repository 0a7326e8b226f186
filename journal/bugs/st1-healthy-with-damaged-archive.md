# ST1. A member whose archive was damaged said that it was healthy

## How it showed

**Found by** an independent review of 38db579.

One archive file was cut short on a stopped member. It started and reported itself healthy, so the same was done to the next.
After five, four blocks were in no archive. A flipped bit did the same.

## Cause

A file with a whole name was believed unread, and healthy meant only that no hole was known.

## Fix

The first pass of the scrub begins at each start, and goes as fast as the disk allows. The member is healthy only when that pass
is over, and its holes are filled. Reading only the last record of each file was tried first. It is cheaper, but misses a flipped
bit, and a cut in a file that was filled out of order.

## Cost

Each start reads the whole archive. The member votes and serves meanwhile, but `kedge wait` waits for it, so a rolling restart of
a ledger with terabytes of history takes hours for each member. That time was not measured. A retention bounds it.

## Tests

- `a_member_whose_archive_was_cut_short_is_not_healthy_until_it_is_mended`
- `a_bit_that_flipped_while_a_member_was_down_is_mended_before_it_is_healthy`
- `history_outlasts_files_that_are_cut_short_deleted_or_swapped`

## Review

An independent review read the first pass, beside pruning and failed reads. It found one way to be healthy with a damaged record,
which is [ST19](st19-damaged-record-taken-back.md).
