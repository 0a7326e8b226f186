# TM3. After a rebuild, an unchanged resend to a name got `key_reused`

## How it showed

**Found by** an independent test of backups and rebuilds.

A payment to `@name` became final on the payer's shard. A rebuild lost the name's opening, which was sent again and got another number. The same call with the same key then got 409.

## Cause

A key's request has numbers, and a resend was compared with it by the name's present number.

## Fix

Before a teller answers `key_reused` on a ledger that has lost blocks, it reads the key's request. A payee there that is in the name's bucket, and that does not exist, is taken for the name's lost number, and the call is compared again. That covers transfers, batches, sweeps, exchanges, holds and captures, whether or not the name has been opened again.

## Cost

A call with a name that reuses a key costs a read of the roster.

## What no teller can tell

A call to another name of that bucket could then pass for the resend. A name whose account is older than the loss now gets `key_reused`. For any other, take two histories.

1. Alice's opening gets a number, and a key pays `@alice`.
2. Bob's gets that number, and the key pays `@bob`.

The opening is then lost. The request has only the number, as it must for a resend by number to match, so the ledger is the same in both. A call to `@alice` needs the key's outcome in the first, and `key_reused` in the second. It gets the outcome, in which the payee has nothing.

## Tests

- `a_resend_to_a_name_whose_opening_was_lost_gets_its_first_outcome`
- `a_name_that_has_survived_a_loss_does_not_pass_for_a_lost_one`
- `a_name_that_is_opened_after_a_loss_does_not_pass_for_a_lost_one` is expected to fail.
