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

Nothing records a lost account's name. So on such a ledger, a call to a name also passes for a resend of an otherwise equal call to a missing number of that name's bucket. It gets that call's outcome, in which the payee has nothing.

## Tests

- `a_resend_to_a_name_whose_opening_was_lost_gets_its_first_outcome`
