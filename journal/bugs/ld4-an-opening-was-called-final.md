# LD4. An opening with `wait_for: final` was answered before it was final

## How it showed

**Found by** an independent test of other reports' leads.

One custodian opened a name. A second opened it too, asked for finality, and got 200 at once. A rebuild then lost the account.

## Cause

The opening's key was the first custodian's, so the second answered from a plain read.

## Fix

When an account was open already, the teller reads its lines after the last final block, and waits if they begin with the opening. The first form read the newest 32 lines, and an independent test found that it failed while the object store was down (TJ3).

## Cost

One more read for each repeated opening.

## Tests

- `an_opening_that_another_custodian_has_made_is_waited_for_until_it_is_final`
- `an_evicted_opening_is_known_to_be_final_while_the_store_is_down`
