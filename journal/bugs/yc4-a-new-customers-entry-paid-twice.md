# YC4. After a partial restore, a new customer's entry paid its sponsor's leg twice

**Found by** a tester of the operator's tools, at 594fa110.

## How it showed

The customer was opened on a shard that was then lost with no store. The restore kept the sponsor's leg of its entry. The customer was opened again by name, and the resend of the entry ran.

The tester also saw that the legs of an undone entry were listed as `returned`. They fitted two rows of the manual, and a caller that followed both paid twice.

## Cause

The key was refused under the customer's old number.

## Fix

A partial backup follows each split entry to its decision, and the restore undoes all its legs: see [decision 830](../decisions/830-a-restored-key-has-an-effect.md). `settled.csv` calls each such leg `undone`, and the manual asks for a single leg only after the answer `partly_returned`.

## Cost

Payees on sound shards give those legs back until the resend, so more restores need `--advance-shortfalls`.

## Tests

`the_entry_of_an_account_that_gets_a_new_number_pays_each_leg_once` and `an_entry_that_a_lost_shard_splits_is_undone_and_runs_again_whole`
