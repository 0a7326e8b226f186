# CL56. Another user of the machine could hold up every payment of a payer

## How it showed

**Found by** an independent review of [CL42](cl42-a-resend-beside-its-first-run.md).

A command waited for a [lock file](cl42-a-resend-beside-its-first-run.md) that anybody could open. Another user can make such a file in a shared temporary folder, where the command cannot remove it.
Each command, and each line of a file, would then wait for half its timeout.

## Cause

The command did not ask whose file it was.

## Fix

It uses only a file of its own user that nobody else can open, and otherwise goes on at once.

## Cost

Beside such a file, commands take no turns, and those that lose a race exit 4. Set `TMPDIR` to a folder of your own.

## Tests

`a_command_does_not_wait_for_a_lock_that_another_user_could_hold`. It has only one user, so it tries the file's mode, and not its owner.

## Review

An independent review of CL42 found and fixed this, and saw the test fail first. A second read the fix and ran its test, and found nothing. It did not try a second user either.
