# ST11. One block that nobody had cost all later history

## How it showed

**Found by** an independent review of 38db579.

One block was damaged on all five disks. A replacement then fetched nothing after it, and a member that built its index again
could tell no later outcome or statement.

## Cause

Only the lowest hole was ever asked for, and the index stopped at the first hole.

## Fix

A colleague now says which run of records it has lost. The refill passes over a run that all four lack, or that two lack while the
others are silent for ten seconds, and comes back to it later. The index skips those blocks, and notes that it did. Every lookup
counts a skipped block as one that may have touched any account or moved any bucket, so an answer that depends on it is refused.

If all four colleagues lack the block, the refusal is that of pruned history, with the place where a statement or feed goes on,
and there is an alarm. Otherwise the client is told to ask another member. If the block turns up, the index is built again.

## Cost

There is a new message, and a new kind of row in the index. A statement stops at the hole even if its account was not in those
blocks. The members are not healthy while the hole lasts.

## Tests

- `one_block_that_nobody_has_costs_no_other`
- `outcomes_and_statements_go_on_after_lost_blocks_and_say_what_is_missing`
- `blocks_that_only_a_dead_member_has_hold_up_no_others_and_return_with_it`
- `whichever_file_is_lost_no_answer_about_an_account_that_moves_is_wrong`
- `no_answer_about_an_account_that_moves_is_wrong_when_several_files_are_lost`

## Review

An independent review ran 39 cases of two to five holes beside moves, and found no wrong answer. It ran blocks that return, and
found [ST16](st16-statement-begins-too-late.md). It read the rest. A nonce in a hole is never called unused, and
`kedge pay --file` refuses to go on unless the user answers for the orders in a hole. If only the return of a payout is in a
hole, that payout stays "in flight" and is not paid again. If the block in which an account arrived is lost or pruned, its statement
goes on only after the last hole, and the feed has what lies before that.
