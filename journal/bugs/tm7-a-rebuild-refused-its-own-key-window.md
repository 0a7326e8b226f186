# TM7. The only shard's rebuild refused that shard's own key window

## How it showed

**Found by** an independent test of backups and rebuilds.

A shard's members had a window of 24 hours, and the main shard had the default. The rebuild said that the rest of the ledger had 168. By reading, it also let stale folders shorten a window that had been raised.

## Cause

With no other shard to ask, the main shard's setting stood in. It has no keys, so nobody changes that.

## Fix

The main shard's window counts for nothing. Each member writes its own beside its word in the object store, and a rebuild refuses folders with less than the median of those.

## Cost

Members of an earlier release have written none. Each start of a member writes one small object more.

## Tests

- `a_rebuilt_shard_gets_no_shorter_window_than_it_or_any_other_shard_had`
