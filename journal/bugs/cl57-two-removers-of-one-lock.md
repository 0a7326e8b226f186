# CL57. Commands that removed a stuck lock together removed each other's too

## How it showed

**Found by** an independent review of [CL55](cl55-a-queue-that-all-left-at-once.md).

Ten commands waited behind a stuck holder, with their first `unlink` delayed by half a second or so, as a busy machine may delay it. In each of two runs, four were paid. The others exited 4, which was true.

## Cause

Each saw that the [stuck file](cl55-a-queue-that-all-left-at-once.md) still had its name, and then removed whatever had that name. For all but the first, that was the lock of a command whose turn had come, so several read the same nonce.

## Fix

Whoever removes the file first takes an `fcntl` lock on it, and looks for its name only then. On Linux that lock is independent of the holder's `flock`, and it too ends with its process.
With the same delays, all ten were paid in each of three runs.

## Cost

If a command is paused between those two steps, the others wait out their timeouts and go on without turns. Other systems have only one kind of lock, and keep the race.
Over NFS the two kinds meet, so there the file should stay, and a stuck holder be waited for until the timeout. Neither was tried.
If the stuck holder ends just as its time runs out, the one command that gets its file can still lose it, and race with the next. No exit code depends on any of this.

## Tests

- `a_command_leaves_a_stuck_lock_to_another_that_is_about_to_remove_it`
- `commands_that_have_waited_for_a_paused_run_still_take_turns` now demands all 30.

## Review

An independent review of CL55 found and fixed this, and saw the first test fail first. Nobody else has reviewed the fix.
