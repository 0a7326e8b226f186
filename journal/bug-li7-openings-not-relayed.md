# LI7. Openings and moves fail for a client that cannot reach the leader

**This bug is open.**

## How it showed

A client that reaches four members, but not the leader, can pay. `open_accounts` fails after 10 s.

## Cause

The client only follows redirections for openings and moves. A follower relays nothing but its stream of payments.

## What was tried

Nothing yet.

## Tests

`a_client_that_cannot_reach_the_leader_opens_an_account_through_a_follower` is expected to fail.
