# LI11. A member whose fetch is far slower than the log grows never catches up

## How it showed

This bug is open. It is what is left of [LI2](bug-li2-co13-the-log-outruns-a-fetch.md). In the simulator, two members returned under load, 300 ms away and
with small chunks. After four minutes they had installed six checkpoints between them, and were still behind. Nothing was lost.

## Cause

A leader keeps the log for a follower only up to four times the checkpoint's size, or eight intervals. That is enough if a checkpoint is fetched and installed
at over about half the rate at which the log grows. But a fetch asks for one chunk in each round trip, where a window of appends has twelve megabytes.
So a distant member can be able to follow the log, and yet never reach it. With the default chunks and 10 MB of log a second,
that takes round trips of over 200 ms (by arithmetic, not run).

## What was tried

With the limit lifted, the same members caught up with one checkpoint each. But then a follower whose disk has hung would fill its leader's memory, which is worse.
Asking for several chunks at once would narrow the bug, and serving the kept log from the disk would end it. Neither was built.

## Cost

The committee is short of those members until the load falls. A larger `store.checkpoint_chunk_bytes` or `disk.checkpoint_log_bytes` on their colleagues avoids it.

## Tests

`a_zone_that_returns_under_load_catches_up_though_its_fetch_is_far_slower_than_the_log_grows` is expected to fail.
