# SE40. Two large charges at once could take a token past its share

## How it showed

**Found by** an independent review of [SE39](se39-one-lease-takes-all-buffers.md).

In an independent review of [SE39](se39-one-lease-takes-all-buffers.md), two threads each took half of a room for one token, again and again. Within a million tries they held all of it. That was on the limit alone.

## Cause

A lease was judged and then taken, in two steps. Each of two could be judged before the other was counted.

## Fix

A token's leases of pages or buffers are judged and counted under one lock.

## Cost

One short lock for each charge, which only that token's calls share.

## Tests

`two_large_leases_at_once_cannot_take_what_their_token_must_leave` failed without the fix. It is a race, so it need not do so in every run.

## Review

The reviewer of SE39 wrote this fix.

A second review read it and ran its test, and found no fault. Pages and buffers are taken in no other way, and nothing waits under the lock.
The lock is one token's, so the leases of two tokens can still each be judged before the other is counted.

A third had one token send 128 unfinished requests of 1 MB to a real member, from sixteen threads. The gauge reached 37,588,992 bytes, of a share of 37,748,736, and another token's payment was made meanwhile.
