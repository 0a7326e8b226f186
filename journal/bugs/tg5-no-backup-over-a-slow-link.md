# TG5. A backup failed over a link of 500 kbit/s

## How it showed

**Found by** an independent test of the fixes to backups.

A shard of 3.6 MB took in 28 MB in 451 s, and the command exited 1 with `the stream was left unread for too long`.

## Cause

A member sees a reader's progress only when a whole part has left, and waits 10 s for that. A part was 230 kB, and two attempts shared the link.

## Fix

A part has 512 accounts in place of 4,096. Clients of every release take parts of any size.

## Cost

Eight times as many messages in a download, which was not measured.

## Tests

`a_link_of_160_kbit_a_second_shows_progress_within_the_ten_seconds_that_members_wait`. The tests' proxy now delays a part by its size, at the pace that it had for whole parts.
