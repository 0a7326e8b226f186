# SI15. The simulator did not expect a member to find a flipped bit in its own log

**Found by** the simulator's harsh storms.

## How it showed

`kedge-lab sim --harsh --seeds 62440` failed, in a run of 60000..65000 at 61dc8030. At 5.8 s shard-0-0 stopped, saying that `log-000001` is torn or corrupt, and the simulator called that a stop on a good disk.

## Cause

The member was right. At 4.224 s `BitFlip` struck its log. At 5.825 s `ClockJump` moved its clock on, so that the weekly reading of its log fell due. It found the damage and stopped, as [the runbook](../../docs/operating/disks.md#a-disk-that-fails-reads) says it does.

The simulator counted the seat as damaged, but excused a stop only after a failed write or read. A storm lasts seconds, so as a rule only the restart that follows each `BitFlip` finds the damage.

## Fix

Only the simulator has changed. It notes which file a flipped bit is in. A stop is excused if that is a file of the log, the member has not started since, and it says `the log is damaged`.
A flip in another file excuses nothing, and no flip excuses a failed start or any other error.

## Cost

None. No draw has changed.

## Tests

- `no_member_stops_on_a_disk_that_a_harsh_storm_counts_as_good` plays the seed, and fails without the fix.
- `only_a_bit_flipped_in_its_log_since_its_start_excuses_a_stop_over_a_damaged_log` scripts it, and shows that the same stop is still a violation after a flip in the archive, or after one that a start has repaired.
