# RV14. A slow backup exited 0, passed its audit, and could not be restored

## How it showed

**Found by** an independent test of backups.

A shard of a million accounts was backed up over links of 1.6 MB/s, with no flags. The command printed a good audit and exited 0. The restore said that `accounts-0.bin` had an account out of order. Up to 73% of that file was zeros.

## Cause

A download is hedged: after half its timeout, a second member is asked as well. Each attempt created the same file, so the second one cut off what the first had written. The first went on at its old offset, and won. The audit read the stream, and never the file.

## Fix

Each attempt writes a draft of its own, and only the winner's gets the file's name. Before the folder gets its name, the command reads it back with the very check that a restore begins with.

The other hedged calls were read for the same mistake. Their attempts share only tallies that are kept by member, such as who has said what. Each attempt of an export has its own room in the temporary file.

## Cost

A backup reads and hashes its files once more. Backups that were spoiled in this way cannot be mended. `kedge restore` into a scratch folder shows whether one is whole.

## Tests

`an_attempt_that_is_given_up_leaves_no_trace_in_the_backup`
