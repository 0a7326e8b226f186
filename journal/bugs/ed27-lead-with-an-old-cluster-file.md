# ED27. `kedge lead` and `kedge drain` did not find a member that was added or moved

## How it showed

**Found by** an independent tester, on real processes.

With a cluster file from before a shard was added or a member moved, both commands failed each time, and said that the member must be running. It was healthy.

## Cause

They asked that member once, where the file had it, and did not wait to learn the roster.

## Fix

If it does not answer within a second, they ask every node for its status, which learns the roster, and then ask the member again.

## Cost

They take a few seconds longer to fail if the member hangs.

## Tests

- `an_old_cluster_file_gives_the_lead_to_a_member_that_has_moved_and_drains_it`

## Review

An independent tester reran the case on real processes, and all 11 calls with the old file succeeded. On the program from before the fix, the test's `lead` failed at each of 1,559 tries.
Beside a paused member, the commands failed after 2 s for a dead member and 6 s for the paused one, even with `--timeout 3`.
