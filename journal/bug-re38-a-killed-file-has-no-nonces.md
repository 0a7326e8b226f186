# RE38. After a restore, the lost lines of a killed file may stay unpaid

**This bug is open.**

## How it showed

**Found by** an independent tester, on real processes, while fixing [RE37](bug-re37-an-unknown-end-paid-twice.md).

A `kedge pay --file` of three lines was killed after a backup, once its orders were in, and was not run again. Then the shards were lost. The payee kept no books.
[The steps](../docs/runbook.md#restoring) paid none of the three again, in two runs of two. With the command left to finish, they paid all.

## Cause

The command had printed nothing when it was killed, and the steps tell a lost payment by its nonce. A backup holds no references. So such a line looks like one that the backup holds.

## What was tried

Signing such lines again pays twice those that the backup holds, which was RE37. The command could print each line's nonce before it sends, as `--stdin` does. That was not built.

## Cost

None.

## Tests

`the_runbook_makes_a_lost_line_of_a_killed_file_that_no_feed_shows` is expected to fail. It kills nothing, but makes no use of what the command printed.
