# VA25. A lying leader can make its colleagues hold more than their settings allow

**This bug is open,** below level 4 for staging while a bucket is due at the liar's shard ([K35](k35-a-liar-stages-invented-accounts.md)), and for settings below the defaults.

## How it showed

**Found by** whom is not recorded.

A follower staged room for 33,554,432 accounts for a lying leader, which is four times `limits.staged_accounts`, and about 4 GB if they are
dense. By reading, it also kept up to 256 unanchored blocks of 32 MiB each. The log repeats both at every start, so a machine with less
memory than that would not come back.

## Cause

What a member stages, and where it closes a block, must be the same in all five. So only the leader can go by its settings, and the others
need a bound that is one of the ledger's rules.

[VA12](va12-staging-past-its-limit.md) and [VA5](va5-unanchored-blocks.md) added such bounds, where there were none. One counted blocks and not bytes.
The other had to leave room for the largest bucket that can move.

## Fix

Two more rules, which every member keeps.

- **No block is closed while those whose anchors the log lacks hold 96 MiB,** which is the default of `limits.unanchored_bytes`. An operation counts as at least 48 bytes.
  With the block that passes the line, and the open one, that is at most 160 MiB of inputs, where it was 8 GiB. A member that starts from a checkpoint does not have those blocks, so
  the checkpoint lists their sizes, and the header commits to the list.
- **Past 8,388,608 staged accounts, parcels count only with a warrant** in their entry: the operator's order that sends their bucket here, or its anchored hand-over.
  A warrant is void once the shard's map has the bucket at that epoch. The line is 32 times the genesis's `block_operations`, and at least 524,288, so a ledger for small machines can have it lower.

So a liar that has no warrant can leave no more staged than an honest leader may by default. An honest successor drops that after 30 s, or at once if it is past its own setting, and then seals a block so that the log can be cut.

## What was tried

What is left is a liar that holds a warrant. It can stage up to 33,554,432 invented accounts under it, because neither an order nor a hand-over tells how large its bucket is. An order that was
never carried out stays a warrant until its bucket moves.

A cure needs the number of pages in each bucket's summary, under the state root, and copies that are made of an anchored state. That changes the witness, the verifier and the evidence of every balance, and was not built.
Lowering the bound for all would have stopped larger buckets from moving, and a wave of 65,536 accounts with no neighbours too.

No rule can follow a member's own settings, since the five must agree.

## Cost

The checkpoint, the data folder and the messages have new versions. Past the line, each parcel's entry is longer by its warrant, and costs its check.
A move that is not copied ahead, and passes the line, fetches the rest only once it is anchored. A `limits.unanchored_bytes` above 96 MiB makes the open block grow, and no longer adds sealed ones.

## Tests

In `member_limit_tests.rs`: `a_leader_cannot_leave_many_more_bytes_unanchored_than_the_default_setting`, `a_leader_cannot_stage_more_than_its_colleague_is_set_to_hold` and
`a_warrant_that_is_forged_or_is_for_another_move_stages_nothing`. In the simulator, honest moves pass the line in `a_bucket_that_needs_a_warrant_is_copied_on_the_operators_order` and
`a_bucket_that_needs_a_warrant_and_was_not_copied_arrives_once_it_is_anchored`.

`a_leader_cannot_stage_more_than_its_colleague_is_set_to_hold_while_a_bucket_is_due` is expected to fail.

## Review

An independent review saw the three tests in `member_limit_tests.rs` fail without their rules. By reading, the list of sizes follows from the log alone, a checkpoint restores it as of its seal, and pruning does not touch it.
With the limit cut to 1,500 bytes and a warrant demanded for every parcel, 500 fresh random schedules (200 plain, 200 harsh, 100 hostile) showed no divergence and no stall.
It added `a_bucket_that_needs_a_warrant_arrives_though_both_leaders_die_on_the_way`. No bucket of the full size was moved.

`a_leader_cannot_stage_any_number_of_accounts` now gives its liar a true order. That is as strict, since a liar without one is held to a quarter of that by another test.

A second review read the warrants again, and found [VA49](va49-a-shifted-tag.md) and, beside them, [VA50](va50-a-parcel-logged-twice.md). It saw no way to make members differ, or to use a warrant for another bucket, epoch or shard.

A third review attacked them, and nothing was staged: `an_anchored_hand_over_is_no_warrant_for_another_that_is_put_in_its_place` and `a_true_warrant_lets_no_other_bucket_in_beside_its_own`.
