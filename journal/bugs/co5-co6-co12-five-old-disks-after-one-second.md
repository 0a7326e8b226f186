# CO5, CO6 and CO12. Five old disks served after one second

## How it showed

**Found by** an independent review of 38db579.

All five disks of a committee were put back, and the committee that knew better was out of reach. A shard then said of a final payment that
it was never made (CO5). The main shard gave an old cut as the newest (CO6), and signed a second main block at one height (CO12).

## Cause

A member waited only `disk.rollback_wait_ms` for the other committees to name their newest anchors, and then served without them.

## Fix

The wait has no limit, and the setting is gone. A member serves once all that it asks have answered, or once its leader or a follower in
step with it serves. So only a committee that had restarted as a whole waited. Since [CO27](co27-old-disks-beside-a-member-that-stayed-up.md), three members that restart together are enough.
Its status names what it waits for, and `kedge last-resort
serve` ends the wait on the operator's word.

## Cost

P12 has a new exception. If three or more main members restart together while a shard is down, nothing becomes final until that shard is back. A shard
that restarts so likewise waits for the main shard. [No rule has both](../../docs/internals/rejoining.md#five-old-disks). The tests that demanded
progress there now demand that the committee waits, says what for, and goes on by itself. In a storm's siege, the shard is then brought back
and stopped again, and P12 is required in full.
- `a_shard_comes_back_while_the_main_shard_stays_down` asked for what this fix forbids. `a_shard_that_is_started_without_a_machine_waits_for_the_main_shard_and_then_goes_on` demands the wait,
  and `a_shard_comes_back_by_the_last_resort_while_the_main_shard_stays_down` has the first story, with its two dead members and its limit of time.

## Review

An independent review read each replaced test beside the one before it, and found them as strict wherever the new rule allows progress. It
checked the argument that no rule has both, which stands. It found that a main shard which was still waiting could start a shard, which is
[CO30](co30-a-shard-restored-with-the-main-shard.md).

## Tests

- `five_old_disks_of_a_shard_deny_no_final_payment_while_the_main_shard_is_out_of_reach`
- `five_old_disks_of_the_main_shard_give_no_old_cut_while_a_shard_is_out_of_reach`
- `five_old_disks_of_the_main_shard_sign_no_height_twice`
- Those in `crates/lab/src/sim/scenarios/rollback/cold_starts.rs` keep the cost narrow.
