# VA12. Staging goes past its limit

**This bug is open.**

## How it showed

A follower staged 41,943,040 accounts for a lying leader, where `limits.staged_accounts` is 8,388,608. A liar in another shard kept one
parcel staged past the limit.

## Cause

Followers apply every parcel, and the leader looks at the limit only before the next one.

## What was tried

Nothing yet.

## Tests

`a_leader_cannot_stage_any_number_of_accounts` and `what_is_staged_does_not_stay_past_its_limit` are expected to fail.
