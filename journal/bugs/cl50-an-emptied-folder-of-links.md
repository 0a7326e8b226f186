# CL50. Emptying the temporary folder freed a stopped run, and stopped a free one

The folder, this fix and its tests are gone, since the last fix of [CL42](cl42-a-resend-beside-its-first-run.md) needs none of them.

## How it showed

**Found by** whom is not recorded.

A resend stopped its paused first run, and exited 4. The folder was removed, and another command made it again. The first run woke, and paid with a later nonce.
And once the folder was gone, a long `kedge pay --stdin` failed at each nonce that it lost.

## Cause

A run looked at [the folder](cl42-a-resend-beside-its-first-run.md) only when it began.

## Fix

Each payment opens the folder afresh. It goes on from a lost nonce only if the folder still has its mark after the links are made.

## Cost

A few system calls for each payment. One that is under way when the folder is emptied exits 4 if it loses its nonce.

## Tests

- `a_run_that_its_resend_has_stopped_stays_stopped_if_the_folder_is_emptied`
- `a_stream_that_has_outlived_the_folder_still_goes_on_from_a_lost_nonce`

## Review

An independent review read the fix and ran its tests, and found no new wrong answer. A run checks the mark after it makes its links and before it signs, so one that stops has nothing on its way, and its exit 4 is true.
A cleaner that spares the mark still freed a stopped run. That was left open, under CL42.
