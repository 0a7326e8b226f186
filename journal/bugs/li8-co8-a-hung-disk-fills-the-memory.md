# LI8 and CO8. A hung disk filled a follower's memory

## How it showed

**Found by** an independent review of 38db579.

One follower's `fsync` was made to block, at 100,000 payments a second. It grew by 5.3 MB a second, to 836 MB after 100 s, and said that it was healthy.

## Cause

Past 32 MiB unsynced it stopped applying entries, but went on taking them. The leader's window was no bound, because the `raft` crate
frees one place in it for each heartbeat that is answered.

## Fix

With more than 64 MiB unsynced, a member drops appends as if they were lost. The leader sends them again.
The member also [raises an alarm](co11-healthy-while-nothing-commits.md) once a write has taken 5 s.

## Cost

A follower whose disk is that far behind gets its entries later, and may need a checkpoint.

## Tests

`a_follower_whose_disk_hangs_takes_only_so_much_of_the_log_into_memory`, and `a_follower_whose_disk_has_stalled_takes_only_so_much_and_then_catches_up`.

## Review

An independent review read the fix, and found nothing.
