# CL96. `kedge pay --file` advised a rerun that could never help

**Found by** an independent tester, as a lead. The test below reproduced it on real processes. Nobody was paid twice.

## How it showed

A line was paid across shards, and the payee's shard then pruned its arrival. The next run with `--wait credited` called the line "no longer kept", exited 7, and said to run the same command again.

## Cause

The advice was the same for every line that was left. The outcome itself is what [the API](../../docs/integrating/reading.md#what-is-no-longer-kept) promises: the payer's record shows that the money left, and only the pruned one said whether it was credited or sent back.

## Fix

The command now says that no run can tell, and to settle such a line by one's own books and take it out of the file.

It still does not work out a credit from the lack of a return in the payer's statement. A return may be on its way, and to rule that out would take a new question for the shards.
By reading, the example shop meets the same `not_kept` if an order is run again that late. It says that the ledger cannot tell, ships nothing, and advises no rerun, so it is unchanged.

## Cost

None.

## Tests

`a_payout_whose_arrival_is_pruned_is_not_paid_again_and_no_rerun_is_advised_for_it` fails without the fix.
