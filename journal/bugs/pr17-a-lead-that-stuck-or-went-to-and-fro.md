# PR17. The lead of a short shard stuck at a member that was cut off, or went to and fro

## How it showed

**Found by** an independent review of [PR11](pr11-only-the-leader-is-below-the-line.md).

A review of [PR11](pr11-only-the-leader-is-below-the-line.md) found that its fix caused this, in the simulator. Two members had less than half of their reserve, and the other three were short.

- Those three could not reach the rest of the ledger. One was given the lead and kept it, and an acknowledged payment had not arrived 100 s later. Before that fix it arrived.
- If they could not reach each other either, the lead moved 63 times in two minutes.
- With all links whole, and whoever led sinking below the line, it moved every 2 s for as long as that went on.

Nothing was lost.

## Cause

A leader that counted three members above the line gave the lead to none below it, not even for better links. One that counted fewer did, and got it back at once. Nothing slowed that down.

## Fix

A short leader may again pass the lead to any follower, if none has ample room. It prefers one above the line. A member that is below the line still passes the lead up, but waits 10 s before it does so again,
and twice as long each further time, until it has ample room (`FullDiskTimer`).

## Cost

If the lead keeps coming back to a member below the line, a bucket that waits for it to pass can wait about as long again as that has gone on. No format changes.

## Tests

In `sim/scenarios/moves/shortages.rs`: `the_lead_neither_stays_with_short_members_that_are_cut_off_nor_keeps_going_back` and `disks_that_hover_at_half_of_the_reserve_move_the_lead_ever_more_rarely`.

## Review

An independent review of PR11 wrote the tests and the fix. A second one only read the fix, and found no fault. Placement and speed give the lead only to members with ample room,
so neither can undo such a transfer or steer it below the line.
