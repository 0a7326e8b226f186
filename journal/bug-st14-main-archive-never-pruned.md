# ST14. The main shard's archive is never pruned

## How it showed

A retention applies to shards only. The main shard's archive grows by about 11 GB a day at 64 shards (calculated). When its disks
are full, nothing more is anchored, and every shard refuses orders until they are enlarged. Nothing is lost, and no answer is
wrong.

## Cause

A main record does not repeat every shard's newest header. It points at the record that anchored it, which for an idle shard can
be of any age. So removing old records would break cuts at recent heights.

## What was tried

**This bug is open.** No fix was built. Pruning needs a record that repeats all the headers at the start of each file, which is a
new format, and a refusal for cuts that are gone.

## Cost

The operator must size the main shard's disks as the runbook says.

## Tests

- `a_retention_prunes_the_main_shards_archive_too`, which is expected to fail
