# LI76. With a retention, a stopped main shard blocks reads of accounts that have moved

**Found by** an independent tester, on real processes. It breaks P12, which lets the main shard stop only finality and new payments. Nothing is lost, and no answer is wrong. **Part of it is open.**

## How it showed

An account had moved, and its first home had pruned the departure. With the main shard paused and every shard up, its statement failed. So did the lookup and the resend of a final payment that a running shard still kept.

## Cause

Once the trail is pruned the client asks every shard, and it first read the roster, to know which shards there are.

## What is mended

The fix of LI65 had already mended the tester's cases: the known shards are asked first. With that fix and the main shard paused, the tester's script had every call answered within 1.1 s.
`a_stopped_main_shard_blocks_no_read_of_what_is_kept_after_pruned_moves`, in `crates/cli/tests/pruned_payouts.rs`, now defends it. That test was not run without LI65's fix.

## What is open

To say that no shard keeps a stay still takes the roster. So the statements that [LI75](li75-pruned-stays-beside-a-stopped-shard.md) leaves open also fail as unreachable while the main shard is stopped.
By the code, so does a search for a record that is pruned, or that is kept only by an added shard of which the client has not heard (not run).

`a_statement_passes_pruned_stays_while_the_main_shard_is_stopped` shows it, and is expected to fail.

No fix was tried. Going by an older roster would call pruned what an added shard keeps, which is a wrong answer. `what_an_added_shard_keeps_is_not_called_pruned` defends that.

## Cost

None, since no code has changed.
