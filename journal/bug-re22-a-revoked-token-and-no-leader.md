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
