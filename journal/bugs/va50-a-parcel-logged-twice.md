# VA50. A late parcel went into the log again, and could freeze a bucket that would have fitted

## How it showed

**Found by** a test in the simulator, and an independent review of [VA25](va25-a-leaders-bounds-are-large.md).

`a_bucket_that_only_just_fits_the_reserve_leaves_some_of_it_for_the_log` failed when the fix of [PR10](pr10-a-move-just-after-a-link-is-lost.md) shifted the simulator's draws.
Without that fix, it failed with one of five other seeds. Each member had logged 4,096 accounts twice. That took the shard below half of its reserve, where the bucket had to wait for room. Nothing was lost.

## Cause

After a link has come back, a member can answer an earlier request late. The leader took that for the answer to its present one, and proposed it. It had no effect but on the disks.

## Fix

The leader proposes only a parcel that begins where its bucket has got to.

## Cost

None. No format changes.

## Tests

`a_parcel_that_comes_twice_takes_room_in_the_log_once`. The test that showed the bug is unchanged, and passes with all six seeds.

## Review

An independent review saw the test fail without the fix. By reading, the leader drops just the parcels that `Staging::add` would pass over, and then asks the next member.
