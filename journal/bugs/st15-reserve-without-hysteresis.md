# ST15. Work stops and starts while the free space hovers at the reserve

## How it showed

**Found by** whom is not recorded. It was a known limit at 38db579.

[The entry on the reserve](../decisions/039-disk-reserve.md) admitted it. In the simulator, five members that were short of disk took new work again as soon as
1,000 bytes more than the reserve were free. Nothing was lost, and no answer was wrong.

## Cause

One threshold served for both directions, and the free space swings by a checkpoint's size whenever one is written.

## Fix

Drafts of checkpoints, and older ones that are about to be removed, count as free. That holds only up to half of the reserve, so that a
very large checkpoint still stops new work before the log runs out of room.

Other files come and go too. So a member that is short stays so until it has had its reserve free at every look for 10 s, or has one and a half times as much.

That margin alone was tried first, and undone: a retention that frees less leaves the shard stopped for good. With the 10 s, any room above the reserve ends a shortage.

## Cost

Work resumes 10 s later if less than half of the reserve was freed. While a checkpoint is written, work goes on with as little as half of the reserve free.
A disk that really crosses its reserve again and again still stops work each time, though a swing of under half the reserve does so at most once in 10 s. So can a checkpoint of more than half the reserve, which is
why [the reserve should hold two](../../docs/reference/limits.md).

## Tests

- `work_does_not_stop_and_start_while_the_free_space_hovers_at_the_reserve`
- `a_checkpoint_that_is_being_written_stops_no_work_until_it_takes_half_of_the_reserve`
- `the_least_room_above_the_reserve_lets_a_shard_go_on`, and `a_retention_and_a_rolling_restart_give_a_full_shard_room_again`, against the margin alone

## Review

An independent review read the change, ran its tests, and found nothing to mend. The draft of a fetch that has stalled counts as free too, within the same half of the reserve.
