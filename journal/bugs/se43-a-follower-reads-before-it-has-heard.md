# SE43. A follower that had been cut off answered reads before it heard of a revocation

## How it showed

**Found by** whom is not recorded.

In the simulator, a token was revoked while a follower was cut off. Once the follower was back it answered reads, and only later learned of the revocation.
So a thief who kept asking it could read the shard, although it was no longer cut off.

## Cause

A read needs only the leader's word, which comes within a heartbeat. Nodes compare their rosters every five seconds. Only a member that had restarted waited for that.

## Fix

A leader gives a follower no index to read at until that follower has shown an edition with every revoked token that the leader knows of. It sends the roster instead, and the follower asks again at its next beat.
The gateway looks at the token once more before it answers.

A member that comes back and is at once elected is not covered. It hears at its next comparison, as [SE18](se18-revoked-token-at-a-lone-node.md) describes, and `kedge revoke` has named it.

## Cost

After a token is revoked, the first read at a follower can wait one more heartbeat.

## Tests

- `a_member_that_was_cut_off_answers_no_read_until_it_has_heard_of_a_revocation`

## Review

An independent review read the fix for stale reads and for waits without end, and found none. A question that is dropped is asked again under a new number. A follower that lies about its edition
changes only its own reads, and a true one can always check the roster that it is sent. A leader that has restarted knows no follower's edition at first, so that too can cost a first read one heartbeat.
