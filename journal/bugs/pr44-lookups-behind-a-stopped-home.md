# PR44. Resends that waited for a stopped former home held up the other resends

**Found by** an independent tester, as a lead. The test below reproduced it on real processes. It broke P12.

## How it showed

An account paid 64 times on shard 0, and moved to shard 1. Shard 0 stopped, and the 64 orders were sent again. A salted resend of another account, which had never left shard 1, then ended as unknown.
A gateway has one client for each token, so by reading, the same held for a token's callers there.

## Cause

A client looks up at most 16 orders at a time for each shard that it submits to. A lookup kept its turn until its deadline, whichever shard it was waiting for.

## Fix

A turn is now for one question, and each committee that is asked has its own 16. So lookups that wait for a stopped shard hold only that shard's turns. Questions about salts have 16 more, so that a lookup which is half done does not queue behind all that have yet to begin.

## Cost

A shard can be asked 32 questions at a time for each shard that a client submits to, where there were 16 in all. A question to a member that never answers now lasts until the order's deadline, while the others are asked as before. The speed was not measured.

## Tests

`resends_that_wait_for_a_stopped_former_home_hold_up_no_other` fails without the fix. It uses the Rust client.

Another independent tester ran it through a gateway, with 2,000 resends waiting for a stopped first home. Three resends of orders that a later home had taken were answered, within 1.9 s. Without the fix, all three ended as unknown after 4 s.
