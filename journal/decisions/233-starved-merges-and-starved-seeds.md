# 233. Starved merges, and a starved seed

## No run of the index became full

[232](232-other-failures-by-chance.md) left a test that waited in vain for its first index file to be evicted. Both such tests then failed in a full CI at a load of 900, with a saturated disk. Only full runs leave for the object store, so a member whose index lags would also fill its disk.

There were two causes. A step of upkeep merged only if no flush or filter was due, and then took the shortest span first. A new test adds one block for each step:

| Change | The oldest file after 192 blocks, where 16 is full |
|---|---|
| None | 1 block |
| A step does a flush and a piece of a merge, and loads their filters | 8 blocks |
| **That, and a complete full span is merged first, from whatever files it has** | Ten full runs or more, with the usual bytes |

The second change was not tried alone. It also spares the last merges of shorter spans. Its cost is 64 KiB for each input, so 128 MiB if none of a full run's 2,048 flushes has been merged. Those files were open already, and a merge that lacks disk gives way to shorter ones.
Taking the longest span first was rejected: it would rewrite a large file whenever 16 small ones stood beside it.

Afterwards each of the two tests passed three times of three, at loads of 240 to 780.

## A seed that was not hung

The same CI called harsh seed 27 a livelock. Alone it passes, in 15 s of processor time. A sweep gave each seed 300 s by the clock, and at a niceness of 19 a thread on that machine got less than it needed.
A seed is now hung once its thread has run for 300 s, or has not run at all for 300 s. So a spin and a deadlock are both still caught.

## Not mended: no leader behind the taps

The stall of [231](231-no-leader-behind-forged-links.md) came twice more, with clients paying, at loads of 300 to 700. The logs suggest two faults of the tap. A second forger in one name pushes the true connection out, and true messages queue behind the forgers' handshakes.

A tap was tried that shares one connection for each name, and stops forging while it is 0.25 s behind. On an idle ledger the old and the new one both healed 24 times of 24, in 2 to 38 s. So it was not shown to help, and two reviewers found it less strict. It was dropped.
