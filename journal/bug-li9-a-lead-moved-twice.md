# LI9. The main shard's lead moved twice for one slow link

## How it showed

This bug is open. On a busy machine, the drill `main-leader-delay` once moved the lead twice, where once was enough. Nothing was lost.

## Cause

It is not known. A leader hands over when it measures itself slower than its followers, and on a busy machine the successor may really have been slow for a while.

## What was tried

An independent review ran `main-leader-delay --quick` twice, and the lead moved once in each. No fix was tried, since there was nothing to try it against.

## Cost

One more transfer of the lead, during which blocks become final a little later.

## Tests

There is no test that is expected to fail, because the second move cannot be brought about on purpose. The drill counts the moves.

## Review

An independent review ran `a_slow_leader_transfers_once_and_promptly_and_leaves_no_outcome_unknown` with ten sets of dice. It delays the main leader too, and the lead never moved twice.
