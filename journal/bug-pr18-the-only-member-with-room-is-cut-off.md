# PR18. A shard's lead stays with the only member that has room, though that is cut off

**This bug is open.**

## How it showed

In the simulator, beside [PR17](bug-pr17-a-lead-that-stuck-or-went-to-and-fro.md). Four members of a shard were short of disk, and the fifth could reach neither the main shard nor the other shard.
The fifth was given the lead and kept it. A payment that had been acknowledged before had not arrived a minute later. Nothing is lost.

## Cause

A leader that has room passes the lead to no member that is short, not even for better links, since that one would pass it straight back (`Committee::successors`).

## What was tried

Nothing was built. The doubling pause of PR17 could serve here too. But a short leader refuses all orders, so a shard with three roomy members would then stop taking them over a few lost links.
The survey would first have to tell links that stop finality from those that only slow it.

## Cost

None.

## Tests

`the_lead_does_not_stay_with_the_only_member_that_has_room_if_that_is_cut_off` is expected to fail.

## Review

An independent review of PR11 wrote the test.
