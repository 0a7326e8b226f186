# CL55. Commands that waited for their turns all went on at once, and nearly all failed

## How it showed

**Found by** an independent review of [CL42](cl42-a-resend-beside-its-first-run.md).

Of 30 commands that waited behind a paused one, 4 were paid. Of 600 at once on a busy machine, 43 were paid, where 356 had been before [CL42](cl42-a-resend-beside-its-first-run.md).
The others exited 4, which was true.

## Cause

Each gave up after half its timeout, even if the lock was changing hands. It removed the lock of whoever had it then, so they all read the same nonce.

## Fix

A command removes a lock only if one holder has kept it for half the timeout, and then waits for its turn again. It goes on without a turn after the whole timeout.

| paid, of so many at once, with the usual timeout | 100 | 300 | 600 |
|---|--:|--:|--:|
| before CL42, in a release build | 100 | 299 | 356 |
| with CL42, in a test build | 100 | 265 | 43 |
| now, in a test build | 100 | 300 | 327 |

Each is one run on a busy machine.

## Cost

A command can wait for a whole timeout before it reads its nonce.

## Tests

`commands_that_have_waited_for_a_paused_run_still_take_turns`

## Review

An independent review of CL42 found and fixed this, and saw the test fail first. Its test allowed one of 30 to fail. A second review found that
the race behind that had no such bound, and removed it ([CL57](cl57-two-removers-of-one-lock.md)). The test now demands all 30.
