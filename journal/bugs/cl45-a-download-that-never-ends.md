# CL45. One member could hold an audit until it timed out

## How it showed

**Found by** whom is not recorded.

One member answered a download with heartbeats, and nothing else. `kedge audit` failed at its timeout, though four others would have answered. Exports and backups download in the same way.
By reading, an honest member does the same if its gateway lives and what is behind it hangs.

## Cause

A download was asked of one member at a time, and only silence ended it.

## Fix

Once half the timeout has gone, a second member is asked as well. A limit on heartbeats would not have stopped a liar that sends a few accounts now and then.

## Cost

An honest download that takes over half its timeout is made twice from then on, with the memory that this takes. Give a large ledger a longer `--timeout`.

## Tests

`a_member_that_never_finishes_a_download_does_not_fail_the_audit`

## Review

An independent review read the fix and ran its test again. It mended a sentence of the limits page that the fix had made false.
