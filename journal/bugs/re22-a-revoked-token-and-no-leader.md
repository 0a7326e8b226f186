# RE22. With a revoked token, `kedge replace` said that a working committee had no leader

## How it showed

**Found by** an independent tester, on real processes.

From a copy of the operator's folder whose token had been revoked, `kedge replace` said that the committee had no leader. That points the operator towards the last resort.

## Cause

A node that refused the token counted as one that was down.

## Fix

If more nodes refuse the token than answer, `kedge replace` and `kedge last-resort stand-in` stop and say so. Where other commands say that no node answered, they give that refusal as the reason.

## Cost

A stand-in with `--files-only` needs a good token while nodes are running.

## Tests

`a_folder_whose_token_is_revoked_says_so_and_calls_no_committee_leaderless` failed without the fix.

`a_member_replaced_at_a_new_address_is_found_by_colleagues_that_were_not_restarted` failed once after this fix, with "has no leader". It killed a member that may lead, and replaced it at once, which `kedge replace` rightly refuses until the election ends.
It now makes a payment first, and keeps every check and limit.

## Review

An independent tester took that test's steps with the leader as the victim, and 30 ms added to each sync. The programs from before RE18 to RE23 refused in 9 runs of 10, and those with them in 5 of 10.
With the payment first, all 10 passed. So the race was the test's, and is older than these fixes.
