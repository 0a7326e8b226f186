# ZE4, SU1, OU1, SU11, ZE15. An entry was made in part, or got 402 while steps stood

## How it showed

**Found by** a review of the code, and two testers.

An entry captured a hold whose payee had long been closed. Its fee was paid, or it got 402 while its freeze stood. An entry of one step lost its key, a capture to a reopened account was refused, and a resend needed the payee's shard.

## Cause

Payees were checked in two places, and each left plain captures to the other. One of them ran before the key was looked up. The status went by the legs alone.

## Fix

The procedure only reads the holds, and `check_payees` checks one list, after the lookup. Its refusal has the step. A write whose legs have all come back is `partly_returned` if it also changed a hold or an account. That includes a plain capture, which still goes on while its payee's shard is down.

## Cost

An entry of one step now needs its payee's shard, and one with captures reads their holds. A plain capture that comes back gets 409, where it got 402.

## Tests

`test_an_entry_with_a_closed_payee_does_nothing_and_keeps_its_key`

`test_an_entry_captures_to_an_account_that_it_has_reopened`

`test_a_write_whose_only_leg_comes_back_gets_402_only_if_nothing_else_stands`

`test_a_resend_of_a_capture_needs_no_payees_shard`
