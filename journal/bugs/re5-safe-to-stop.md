# RE5. "Safe to stop" took no account of full disks

## How it showed

**Found by** an independent review of 38db579.

Two followers were short of disk. `kedge status` named nobody as not safe to stop. One of the other three was stopped cleanly, and the shard refused every order until it was back.

## Cause

The advice counted three others that serve. Taking orders needs three that have room.

## Fix

A member with room is safe to stop only if three others have room. One that is short itself stays safe to stop, or it could never be given a larger disk.

## Cost

With two full disks, a rolling restart that obeys `/readyz?safe_to_stop=true` must mend those two first.

## Tests

`a_member_that_is_called_safe_to_stop_leaves_a_shard_that_takes_orders`

## Review

An independent review read the fix and ran its tests again. It found nothing.
