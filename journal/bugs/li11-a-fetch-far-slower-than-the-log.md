# LI11. A member whose fetch was far slower than the log grew never caught up

## How it showed

**Found by** an independent review of [LI2](li2-co13-the-log-outruns-a-fetch.md).

This is what was left of [LI2](li2-co13-the-log-outruns-a-fetch.md). In the simulator, two members returned under load, 300 ms away and
with small chunks. After four minutes they had installed six checkpoints between them, and were still behind. Nothing was lost.

## Cause

A leader keeps the log for a follower only up to four times the checkpoint's size, or eight intervals. That is enough if a checkpoint is fetched and installed
at over about half the rate at which the log grows. But a fetch asked for one chunk in each round trip, where a window of appends has twelve megabytes.
So a distant member could be able to follow the log, and yet never reach it.

## Fix

A fetch has the same window as the appends, in bytes (`replica/fetch.rs`). It starts at one chunk, grows with each that comes, and falls back to one after a timeout,
so a slow link is not flooded. Chunks may come in any order. The source reads one at a time for each colleague (`replica/serve.rs`).

A link that can carry the log now carries a checkpoint at least as fast. So the log grows by about one checkpoint during a fetch, at any size and any distance,
and the leader keeps four. What a leader keeps is as limited as before, so a follower with a hung disk fills neither its memory nor its disk.

The kept log is not served from the disk. That would need a limit too, and a member that is slower than the log never catches up with any limit.

## Cost

A source may have 12 MiB in its queue for each colleague that is fetching, where it had one chunk. Each chunk counts for 1 KiB more than its size, so chunks of only a few KiB get less of the window.
A member still begins again if its own processor or disk takes longer to install a checkpoint than the log takes to grow by three.
Each late chunk from a source that was given up on doubles a member's patience, so one window of them takes it to 8 s, and a source that then dies is given up on after 24 s.

## Tests

`a_zone_that_returns_under_load_catches_up_though_its_fetch_is_far_slower_than_the_log_grows`, the two `a_distant_zone_catches_up_under_load_…`, and
`a_flood_of_requests_for_chunks_is_bounded_and_leaves_room_for_another_request`.

The tests of LI2 owed their slow fetches to this bug. The simulator can now limit a link's rate, and they are held to the rate that they had.
Their stories are also played with no such limit.

## Review

An independent review restored those unthrottled stories, and they pass. With one chunk to a window the first test fails, and with no log kept the three of LI2 do.
It had a source repeat chunks and send others from beyond a gap: that holds a fetch for one turn, as any liar could before
(`a_source_that_repeats_chunks_and_leaves_gaps_holds_a_fetch_for_only_one_turn`). It slowed the links twentyfold with a window on its way, and the zone caught up.
By reading, early chunks count towards the limit on a checkpoint's size, and the whole is checked against the anchored root as before.
It found one more cost, which is the last sentence under Cost.
