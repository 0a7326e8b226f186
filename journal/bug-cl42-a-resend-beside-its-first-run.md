# CL42. A resend called a payment unpaid that its first run could still make

**This bug is open** for a resend that leaves the salt out, and mended for one that gives it.

## How it showed

`kedge pay 1 3 250` was paused after it had named nonce 0. Another caller took that nonce, and the resend exited 4, which says that paying anew is safe.
The first run then woke, took nonce 1, and paid. So it went too if a dead run's order with a later nonce was still on its way, and the resend named the earlier one.
And a first run that was only ever refused exited 4, though its resend had paid in the meantime.

## Cause

A command that loses its nonce takes another. Nothing in the ledger shows that it is about to, so the resend could not tell this run from one that had died.

## Fix

The two settle it in a folder, `kedge-pay-UID` in the temporary folder. Before a run leaves a nonce, and before a resend sends anything, each makes a symbolic link that is named for the salt and the nonce.
Only one of them can. If the resend does, the run takes no other nonce, and reports a refusal as unknown. If the run does, its link gives the next nonce, and the resend exits 9 and names it.
Nothing depends on whether the run is alive. It removes its links once the payment is in the ledger, where [the resend finds it](bug-cl41-a-resend-with-a-lost-nonce.md).

The folder has a random mark, which goes into each salt. A resend that finds another mark is on another machine, or the folder has been emptied. It exits 9, not 4, and says when paying anew is safe.
Only a cancellation still gives it exit 4, since no run goes on from one.

## What was tried

A resend with no salt names no run, and exit 4 is true of the order that it does name. To doubt it would take exit 4 from everybody who chooses his own nonces. Nothing was built for that case.
By reading, such a resend can also win the nonce, and a first run that still lives then takes it for a rival, and pays again.

These were weighed, and not built. A lock would not show an order on its way. A command that never takes another nonce would make commands that run at once [fail each other](035-whose-payment-is-it.md).
A resend that cancels the payer's next nonce would end other callers' payments, and would not stop a stream, which signs nonces ahead.

## Cost

- A resend on another machine, as another user, with another `TMPDIR`, or after the temporary folder was emptied, exits 9 where it exited 4. So does one with a salt from an earlier version.
- Each resend with a printed salt leaves one link, and so does each lost nonce of a payment that was not acknowledged. Remove the folder whole, or not at all. A copy of it, as in a machine's image, passes for the original.
- A salt has 8 random bytes, and had 12.

## Tests

- `a_resend_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it`
- `a_resend_does_not_call_a_payment_unpaid_while_a_dead_runs_later_order_is_on_its_way`
- `a_resend_on_another_machine_calls_a_payment_unpaid_only_if_it_was_cancelled`
- `a_run_that_is_refused_does_not_call_a_payment_unpaid_that_its_resend_has_made`
- `a_resend_with_no_salt_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it` is expected to fail.

## Review
