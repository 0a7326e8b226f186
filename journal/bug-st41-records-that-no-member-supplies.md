# ST41. After a harsh storm, no member supplies four records of the archive

**This bug is open,** and has not been traced. It may be lost history.

## How it showed

`kedge-lab sim --harsh --seeds 63391` failed, in a run of 60000..65000 at 61dc8030. At the end shard-0-0 is still filling its history, with the alarm "no member has records 36 to 39 of the archive".
The same seed fails in the same way at 46ef6e74.

## Cause

It is not known. The storm has failed syncs, read errors, blackouts and three replacements. It is not known whether a colleague still has those records, or whether the storm took more disks than the fault model allows.

## What was tried

No fix has been tried.

## Tests

`a_member_finds_all_of_its_history_after_a_harsh_storm` plays that seed, and is expected to fail.
