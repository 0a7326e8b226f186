# LI7. Openings and moves failed for a client that could not reach the leader

## How it showed

**Found by** an independent review of 38db579.

A client that reached four members, but not the leader, could pay. `open_accounts` failed after 10 s.

## Cause

The client only followed redirections for openings and moves. A follower relayed nothing but its stream of payments.

## Fix

A `Submission` can ask to be relayed. The member then submits it to its leader once, with the caller's own token, which needs the scope
`operate`. The Rust client asks for that when a member names another leader, and 1.5 s have passed since the write began.

## Cost

One more field in the protocol. Such a write takes 1.5 s. Amendments, which go to the main shard, are still not relayed.

## Tests

`a_client_that_cannot_reach_the_leader_opens_an_account_through_a_follower`.

## Review

An independent review read the relay, and added `a_client_that_cannot_reach_the_leader_moves_a_bucket_through_a_follower`, which passed.
