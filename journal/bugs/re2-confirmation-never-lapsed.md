# RE2. `--after-pruning` waived the check for ever

## How it showed

**Found by** an independent review of 38db579.

Once any order of a payer was pruned, every `kedge pay --file` needed the flag, so it went into the script. The very command that had paid
June's file then paid it again, once June had been pruned. `--after-restore` did the same.

## Cause

The confirmation named nothing, so it also covered orders that went out of sight later.

## Fix

The flag names a nonce for each payer, and confirms only the orders below it. It is taken only if every order that cannot be seen is below that
nonce, and the nonce is not past the payer's next. So it never covers the run that it lets through. `--after-restore` is the same flag, and lapses in the same way.

We first had it name the number of unseen orders, summed over the payers. An edited file could meet that sum by chance, and was paid twice.

## Cost

Both flags need a value. A payer whose orders are pruned all day must confirm each file.

## Tests

- `the_same_command_again_pays_nobody_twice_though_more_has_been_pruned`
- `a_confirmation_for_some_payers_does_not_fit_a_file_that_has_been_edited`

## Review

An independent review read the fix and ran its tests again. It also used the flag on a restored ledger, and found nothing.
