# SI7. A committee that was said to need a disk did not wait for one

**This bug is open.**

## How it showed

`kedge-lab sim --harsh --seeds 22510` fails. It was one of two in 5,000 fresh seeds at 9c6ed12. Two replacements in one shard have yet to be seated,
and the outlook that `kedge status` goes by says that the committee needs one of their disks. The simulator's operator stops both, and demands
that the committee wait for them, also after a plain `switched-off`. It does not wait. No check of payments or logs had failed by then.

## Cause

Not found. Either the outlook, or the test, asks for a wait that [the rules](../docs/rejoining.md#the-rules) do not, or the committee did without two
seats when it may do without only one. The last would be a way to lose a payment beside one more damaged disk, so it must be ruled out first.

## What was tried

Nothing yet, beyond reading the trace.

## Tests

`a_committee_that_is_said_to_need_a_disk_waits_for_one` is expected to fail. It plays that seed, so a change that shifts the simulator's draws can
make it pass without mending anything. It then needs a scripted story in its place.
