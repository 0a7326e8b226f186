# LD7. A stop that was called safe ended payments by key

## How it showed

**Found by** an independent test of earlier tests' leads.

Two members were filling new disks. Two others were stopped, each once it said `safe_to_stop`, and keyed payments got 503.

## Cause

Only the log was asked. A lookup of a key needs two members with history.

## Fix

From level 4, a reply to a probe says whether its sender lacks history. A shard's member is safe to stop only if two linked colleagues do not.

## Tests

`no_member_is_safe_to_stop_if_keys_could_not_be_looked_up_without_it`
