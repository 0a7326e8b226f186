# UC5. A thief's thaw cancelled a freeze at a restore

## How it showed

**Found by** an independent test of the fixes of restores, as a lead. A later test had a stolen key pay 900 in this way.

An account was frozen after the backup, and then thawed. The restored account paid, and `restricted.csv` did not list it. The manual says that a restore grants no right that was given since the backup.

## Cause

The restore went by each account's last state. So a reopening, and a change back to the old owner, passed in the same way.

## Fix

It applies every change that took a right away, and none that gave one back. `restricted.csv` calls such an account `thawed`, `reopened` or `rekeyed`.

## Cost

The operator must repeat an honest thaw or reopening. A newer backup alone shows only the last state.

## Tests

`a_right_that_the_object_store_shows_to_be_gone_does_not_come_back` had expected the thawed account to pay, and now expects that only once it is unfrozen. `a_change_that_was_undone_still_takes_its_right_away` has all three kinds.
