# CL14. The feed of an added shard could not be saved once the main shard was lost

## How it showed

**Found by** an independent review of 38db579.

`kedge follow 1 --from 0` failed with `main-1 cannot be reached`. That feed is the only record of what a restore loses.

## Cause

The client asked the main shard whether a shard that is not in the genesis exists.

## Fix

It does not ask about a shard whose address the cluster file gives. Without `--from`, `follow` still needs the main shard, to learn where the anchored part ends.

## Cost

Asking a shard that is prepared and not admitted now waits for the timeout.

## Tests

`the_feed_of_an_added_shard_can_be_saved_when_the_main_shard_is_lost`

## Review

An independent review read the fix, and found nothing.
