# LI75. With a retention, a stopped shard blocks statements of accounts that it never held

**Found by** an independent tester, on real processes. It breaks P12. Nothing is lost, and no answer is wrong. **Part of it is open.**

## How it showed

A bucket moved from shard 0 to 1 and then to 2, and shards 0 and 1 pruned that. An account was then opened in it. With shard 3 paused, that account's statement timed out, and so did
`kedge pay --file` and Python's `transfer_for`, which read it. Its balance and a wallet's payments worked.

## Cause

Once the trail to a former home is pruned, the client asks every shard whether it was that home. It calls the stay pruned only when all have answered, since a silent one may still keep it.

## What is mended

The fix of LI65 had already mended the tester's case: earlier homes are passed over if a later one begins with the account's opening. With that fix and shard 3 paused, the tester's script had every call answered within 1.1 s.
`a_stopped_shard_blocks_no_statement_of_an_account_that_was_opened_after_pruned_moves`, in `crates/cli/tests/pruned_payouts.rs`, now defends it. That test was not run without LI65's fix.

## What is open

If the account is older than the pruned moves, its statement from the beginning still fails as unreachable while any shard is stopped. It should be refused as pruned, with a cursor for what is kept.
By the code, the same holds once the account's opening is pruned, and for `kedge pay --file` and `transfer_for` from such an account (not run).

`a_statement_passes_pruned_stays_while_a_shard_that_never_had_the_account_is_stopped` shows it, and is expected to fail.

No fix was tried. The client cannot tell this shard from one that was that home and keeps its lines, and to pass over those would deny payments that are kept. A fix needs each bucket's former homes
to outlast pruning, which changes a format.

## Cost

None, since no code has changed.
