# U65. No storm outlasted the key window, and two fast clocks shortened it

## How it showed

**Found by** an independent reading of the tests, and then by the storm that it asked for.

The new storm runs for two and a half simulated hours at level 4, with a window of one. Members prune, crash and lose disks, buckets move, two clocks in each shard are wrong, and the block interval is raised. Each answer to a payment, resend, misuse, cancellation or read is judged, and the balances must be those that the answers add up to.

Its first seed called a key unused after 50 minutes.

## Cause

By the code, a member that has just started dates its window once it has heard two colleagues. The median of three clocks is wrong if two are fast, and the count of blocks is too low after the interval has been raised. The failing run was not traced.

## Fix

Keys lapse by the latest time that three members' clocks have all reached. Seeds 1 to 4 then passed.

Seeds 2 and 3 had first stopped at `not_kept` for a key that had lapsed. One shard had pruned its credit while the other still had the key. That answer is true, so the judge now allows it after the window.

## Cost

While members are unheard, one slow clock lengthens the window. The storm takes about four minutes of one core. A second one, as long, also places and captures holds, and checks that the shards' events have each key's money once for each use. Both have one caller, and no refunds, statements or object store.

## Tests

`two_fast_clocks_let_no_key_lapse_whichever_majority_is_heard`

`keys_hold_for_their_window_and_then_lapse_through_pruning_moves_and_wrong_clocks`

`holds_captures_and_events_agree_with_the_answers_while_keys_lapse`
