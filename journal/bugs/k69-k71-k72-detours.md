# K69, K71, K72. Reads that could go round a stopped shard did not

## How it showed

**Found by** a review of the known issues. **Parts of K69 and K71 are open.**

A statement waited behind others that needed the stopped shard (K71). Lookups that were refused for it filled a node's share for their payer's present home (K72). After two pruned moves, a statement needed every committee (K69).

## Cause

Statements' detours shared eight turns, and each kept its turn for a second. A lookup asked the present home before anything limited it. And only the main shard was asked whether any shard had been added.

## Fix

The search for a cursor's home waits in each shard's own line. At a node, only four lookups at a time ask the present home about a nonce that was blocked in the last five seconds, or a lower one of its payer. While the main shard is silent, the latest roster that any shard has will do.

## What is left

A bucket went from shard 0 to 2 by way of 1, or by way of 3, and shards 0 to 2 have pruned those moves. With shard 3 stopped, they answer alike in both histories. The middle stay is gone in the first, and may be kept in the second, so the read must wait. Keeping moves past pruning would mend that for later ones. That was not attempted.

A statement from the beginning, of an account that was opened after its bucket left the stopped shard, still takes one of the eight turns. Giving that search its own lines too was tried. All 80 of 80 statements that did need the stopped shard then searched the sound ones, which `few_of_the_statements_that_need_a_stopped_home_search_the_sound_ones` forbids. The two kinds cannot be told apart before the search.

## Tests

`many_statements_that_need_a_stopped_home_do_not_keep_another_from_going_round_it`

`lookups_that_are_refused_for_a_stopped_home_leave_room_for_a_read_at_the_present_one`

`a_statement_passes_pruned_stays_while_the_main_shard_is_stopped`

`a_statement_passes_pruned_stays_while_a_shard_that_never_had_the_account_is_stopped` and `many_statements_that_need_a_stopped_home_do_not_hold_up_an_account_that_was_opened_later` are expected to fail.
