# ST3. Another ledger's index, or another shard's archive file, was answered from

## How it showed

**Found by** an independent review of 38db579.

A data folder was emptied with `rm FOLDER/*`, which leaves `index/`, and used for a new ledger. The member gave a past balance of
the old ledger. With an archive file from another shard, its feed showed that shard's payments.

## Cause

The index did not say whose it was, and a record that was read back was checked only against its checksums.

## Fix

The index names its ledger and shard. One that names another, or has blocks and names none, is built again. Whenever the first
part of a record is read, its ledger, shard and height are compared with the archive's, in the main shard too. A stray record
becomes a hole, and is fetched again. The scrub reads every record before the member is healthy.

## Cost

Each read of a record decodes its anchor once more. Reading the accounts that a block handed over first reads that block once.

## Tests

- `crates/cli/tests/strays.rs`
- `an_index_that_does_not_say_whose_it_is_is_not_adopted`
- `history_outlasts_files_that_are_cut_short_deleted_or_swapped`

## Review

An independent review read the checks of the index and of each record, and found no way round them.
