# CL31. One member could put off a checked read until it timed out

## How it showed

**Found by** an independent review of [CL27](cl27-one-member-denies.md).

One main member answered each request for a cut by naming itself as the leader, or by saying that it was overloaded for ten seconds.
The read failed at its timeout, though four others would have answered. An independent review of [CL27](cl27-one-member-denies.md) found it.

## Cause

That fix doubted only refusals that end a read. These two say whom to ask next, and when, and the client obeyed one member.

## Fix

In a checked read they too count only once a second member gives the same. Until then the next member is asked.

## Cost

When all are overloaded, a checked read asks one more member before it first waits.

## Review

A second independent review took the fix out after the test had last been changed, and the test failed for both excuses. By reading, if an honest member is
overloaded during the same read, it confirms the liar, whose wait of 10 to 15 s is then obeyed. That gives no wrong answer.

## Tests

`one_member_cannot_put_off_a_checked_read_until_it_ends`
