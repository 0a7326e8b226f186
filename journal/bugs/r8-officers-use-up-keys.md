# R8. Any teller could cancel any account's keys

## How it showed

**Found by** a reading of the code, and an independent test then reproduced it.

One custodian cancelled a key of another's account, whose payment was then `cancelled`.

## Cause

A lane with any right passed the check of the scope, whatever its steps were.

## Fix

At level 4 an officer uses a stranger's key only if every step exercises one of its rights on that account. A freeze still uses a key of the account that it freezes. Below level 4, a teller reads the account before it cancels a key. A custodian's key can still use one up there in other ways.

## Cost

The first fix left a teller unable to cancel its own freeze of another's account, as an independent test of it found (TH5). So a change now also uses a twin of its key that begins with the custodian's public key, and an officer may cancel that. A read of the caller's key then still finds nothing.

## Tests

`an_officer_uses_a_strangers_key_only_for_its_rights_over_that_account`, `a_teller_calls_off_its_freeze_of_a_stranger_and_leaves_the_strangers_key_free`
