# R8. Any teller could cancel any account's keys

## How it showed

**Found by** a reading of the code, and an independent test then reproduced it.

One custodian cancelled a key of another's account, whose payment was then `cancelled`.

## Cause

A lane with any right passed the check of the scope, whatever its steps were.

## Fix

At level 4 an officer uses a stranger's key only if every step exercises one of its rights on that account. A freeze still uses a key of the account that it freezes. Below level 4, a teller reads the account before it cancels a key. A custodian's key can still use one up there in other ways.

## Cost

A teller can no longer cancel a key of an account that it does not own.

## Tests

`an_officer_uses_a_strangers_key_only_for_its_rights_over_that_account`, `a_teller_cancels_no_key_of_a_stranger_at_any_level`
