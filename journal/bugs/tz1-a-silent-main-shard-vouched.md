# TZ1. A silent main shard let a second bootstrap through

## How it showed

**Found by** an independent test of the fix of K4.

Every machine was lost, and the store was down. With only the shard's machines up, a false `--never-started` started the shard afresh, and final payments were undone.

## Cause

The guard stood aside unless the main shard was seen to be empty, and a silent one is not.

## Fix

It stands aside only if the main shard has a leader, or the operator's folder knows that it has run.

## Tests

`test_a_silent_main_shard_does_not_vouch_for_a_shard_whose_store_is_down`
