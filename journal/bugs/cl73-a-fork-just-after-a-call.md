# CL73. A Python process that was forked just after a call could hang for ever

## How it showed

**Found by** whom is not recorded. It showed while [CL71](cl71-a-fork-takes-the-wrong-answer.md) was tried.

While CL71 was being tried, a child now and then never ended its first call, whatever its timeout. It was inside OpenSSL, making a connection, and no other thread of it ran.
The program had no threads of its own. With CL71 mended, 4 of 1,735 children that were forked straight after a call hung.

## Cause

Each attempt runs on a thread, which was still ending when its call returned. OpenSSL cleans up after a thread as it ends, and a child that is forked just then inherits a lock that nobody will release.
Which lock it is was not established.

## Fix

An attempt that has been answered waits until its thread is gone from `/proc/self/task`, for half a second at most. `join` alone returns too early.

Without `/proc` there is only the `join`. An attempt that has been given up still ends in its own time, so a fork within a few seconds of one is as risky as any fork beside a thread.

## Cost

Each call waits for its thread to end. If that is slow, the call can outlast its timeout by half a second.

## Tests

In `clients/python/tests/test_sharing.py`, `test_a_call_that_is_answered_leaves_no_thread_to_hold_a_lock_at_a_fork` fails without the fix. With it, none of 1,769 children hung.

## Review

An independent review ran the wait with `/proc` hidden, and in a PID namespace with another's `/proc`. It neither hung nor failed. With a task that never went, it slept and gave up after half a second.
macOS was not tried, and nor were the forks repeated. The test fails on the code before the fix, and passed six times of six on two busy cores.
