# TW5. A relative path to the store led nowhere

## How it showed

**Found by** an independent test of the fixes of restores, as a lead.

With `--set objects.url=copy`, the restore said that it could not read the store, exited 0, and undid a freeze.

## Cause

The path started at a node's folder, as it does in `node.toml`.

## Fix

In `backup`, `restore` and `last-resort rebuild`, an `objects.url` or `objects.credentials` that exists from the working folder means that path. Any other still starts at the node's folder, as a rebuild's did at 249b0461.

## Test

`test_a_relative_path_to_the_store_starts_at_the_working_folder`
