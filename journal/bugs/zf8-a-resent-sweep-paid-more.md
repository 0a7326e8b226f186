# ZF8. After a restore, the resend of an entry paid more than the entry had

**Found by** a tester who followed other testers' leads, at 4a168be5.

## How it showed

Ann paid all that she had, which was 500, and was then paid 300. Her shard was lost. The restore credited the 300 first, and the resend took 800.

## Cause

The amount was worked out anew, from another balance.

## Fix

Tellers refuse a sweep, `up_to` or `less` that the restore knows or suspects to be a lost one, with the `effect` `lost`, and take its key with fixed amounts. See [decision 830](../decisions/830-a-restored-key-has-an-effect.md).

## Cost

A new sweep with the payer, payee and reference of a reversed payment is refused too, [while that is owed](yf3-new-sweeps-were-refused-as-lost.md).

## What is left

A lost sweep that no surviving block shows looks just like a new one. [No teller can refuse it](../decisions/845-a-restore-says-only-what-it-knows.md#no-teller-can-refuse-a-lost-sweep-that-nothing-shows).

## Tests

`a_lost_request_that_worked_out_its_amounts_runs_again_only_with_fixed_ones` and `a_lost_shards_sweep_does_not_take_what_its_payer_was_sent_later`
