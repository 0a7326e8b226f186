# ST15. Work stops and starts while the free space hovers at the reserve

## How it showed

[The entry on the reserve](039-disk-reserve.md) admitted it. In the simulator, five members that were short of disk took new work again as soon as
1,000 bytes more than the reserve were free. Nothing was lost, and no answer was wrong.

## Cause

One threshold served for both directions, and the free space swings by a checkpoint's size whenever one is written.

## What was tried

**This bug is open.** A member that was short of disk was kept so until one and a half times the reserve was free. That was undone, because a retention
that frees less than the margin then leaves the shard stopped for good, which is worse. `a_retention_and_a_rolling_restart_give_a_full_shard_room_again` showed it.

## Cost

Near the reserve, clients see refusals that come and go.

## Tests

- `work_does_not_stop_and_start_while_the_free_space_hovers_at_the_reserve`, which is expected to fail
