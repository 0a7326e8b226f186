# ED4. A leader whose certificate had expired kept the lead

## How it showed

**Found by** an independent review of 38db579.

One certificate was left out of a renewal, and it was a leader's. Its shard refused every payment, while the other four members were healthy.

## Cause

Its links to its colleagues stood, so Raft saw nothing. But no client could make a new connection to it, and expiry only raised an alarm.

## Fix

A member whose certificate has expired is unwilling to lead, and is spared its proofs, like one that is drained. This is kept apart from a drain, so that
a renewal does not undo the operator's. If all five have expired, the leader stays.

## Cost

A leader whose clock is past its certificate's end hands over too.

## Tests

`a_shard_takes_payments_though_its_leaders_certificate_has_expired`, on real processes. No test covers the sparing of its proofs.

## Review

An independent review read the fix. If all five certificates expire together, every follower declines its proofs too, so the shard is slower until they are renewed (not run).
