# TW6. A hung store held up a restore

## How it showed

**Found by** an independent test of the fixes of restores, as a lead.

A server that took connections and never answered cost a restore 74 s for each shard.

## Cause

Each shard began with a listing, which has the longest timeout, and none knew of the last failure.

## Fix

The first call is a small read, which gets 10 s. A store that is slow to fail is not asked again.

## Cost

A store that answers that read and then fails its listing now stops the restore, as any later failure does. Before, that shard was left unread.

## Test

`test_a_store_that_never_answers_is_waited_for_once_and_not_for_each_shard`
