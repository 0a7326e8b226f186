# SI15. A member stops on a disk that the simulator counts as good

**This bug is open,** and has not been traced.

## How it showed

`kedge-lab sim --harsh --seeds 62440` failed, in a run of 60000..65000 at 61dc8030. At 5.8 s shard-0-0 stops, saying that `log-000001` is torn or corrupt. The same seed fails in the same way at 46ef6e74.

## Cause

It is not known. That member was struck by `BitFlip` at 4.2 s, so its stop may be right, and the simulator's account of which disks are damaged wrong.

## What was tried

No fix has been tried.

## Tests

`no_member_stops_on_a_disk_that_a_harsh_storm_counts_as_good` plays that seed, and is expected to fail.
