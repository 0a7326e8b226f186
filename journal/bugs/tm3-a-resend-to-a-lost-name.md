# TM3. After a rebuild, an unchanged resend to a name got `key_reused`

## How it showed

**Found by** an independent test of backups and rebuilds.

A payment to `@name` became final on the payer's shard. A rebuild lost the name's opening, which was sent again and got another number. The same call with the same key then got 409.

## Cause

A key's request has numbers, and a resend was compared with it by the name's present number.

## Fix

Before a teller answers `key_reused` on a ledger that has lost blocks, it reads the key's request. If that notes the same spelling of its payees as this call has, the call is compared again with the request's numbers. That covers transfers, batches, sweeps, exchanges, holds and captures, whether or not the name has been opened again.

## Cost

A call with a name that reuses a key costs a read of the roster.

## A wrong guess

The first fix took any missing payee in the name's bucket for the name's lost number, so another new name of that bucket passed for the resend. It argued that nothing records the name. But requests had noted their names since [decision 342](../decisions/342-fingerprints.md).

## Tests

- `a_resend_to_a_name_whose_opening_was_lost_gets_its_first_outcome`
- `a_name_that_has_survived_a_loss_does_not_pass_for_a_lost_one`
- `a_name_that_is_opened_after_a_loss_does_not_pass_for_a_lost_one`
