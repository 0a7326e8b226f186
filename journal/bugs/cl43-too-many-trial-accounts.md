# CL43. A cluster file with too many trial accounts gave exit 0 for a payment that came back

## How it showed

**Found by** an independent review of [CL28](cl28-final-and-then-returned.md).

With `[trial] accounts` raised from 100 to 9000 by hand, `kedge pay 1 5000 5 --wait acknowledged` exited 0. There was no account 5000.

## Cause

The command does not ask whether a trial account exists ([CL28](cl28-final-and-then-returned.md)), and it took their number from a file that anybody edits.

## Fix

`init`, `dev` and `restore` put the number into eight bytes of the genesis's salt, which the ledger's id covers. The command believes the cluster file only if the two agree.
Otherwise it asks the payee's shard, as for any other payee. The genesis's format is unchanged, and its salt still has at least 16 random bytes.

## Cost

In a ledger that was made before this, the genesis confirms no number. There `--wait acknowledged` and `--wait final` ask about trial payees too, and exit 5 while their shard is silent.

## Tests

`a_cluster_file_that_counts_too_many_trial_accounts_is_not_believed_about_a_payee`

## Review

An independent review read how the salt is made. A restored ledger keeps its mark and 16 random bytes, so it still gets an identity of its own, and `restore` lowers the number to what the backup has before it
goes into the salt. An older genesis is read as before.
