# CL42. A resend called a payment unpaid that its first run could still make

**This bug is open** for a resend that leaves the salt out, and either runs on another machine or wins the nonce from a living first run.
With the salt, it is open only beside a living first run, in three cases that are listed under "What was tried". The links that the fix leaves are never removed.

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

A run also makes a link that is named for the payment's terms. A resend with no salt goes by that one, once it has found its nonce taken, and looks for an identical payment with a later nonce.
If it finds either, it exits 9 and asks for the salt.

## What was tried

A resend with no salt has no mark, so it cannot tell a first run on another machine from none at all. To doubt it would take exit 4 from everybody who chooses his own nonces.
It exits 4, which is true of the order that it names, and says to give the salt before paying anew.

Such a resend can also win the nonce. A first run that still lives takes it for a rival, and pays again, or exits 4 if it has been stopped. A rival who chose that nonce for an identical payment runs the very same command,
and is owed two payments, so no rule is right for both. The second round of `a_resend_with_a_nonce_that_the_first_run_lost_finds_the_payment_under_its_later_one` is that story.

With the salt, three cases are left. In each the user resends while the first run lives, which the help forbids, and no fix was built for them.

- A cleaner takes the resend's link and spares the mark. The stopped run is free again, and pays after the resend has exited 4.
- The resend runs on a clone of the running machine. It finds the right mark, and the first run never sees its link. That takes a virtual machine, so it has no test of its own. To both commands it looks like the cleaner.
- A run that is only ever refused exits 4, while its resend pays from another machine. It cannot see that link, and to doubt every refusal would take exit 4 from all who are turned away.

A resend leaves its link because it cannot tell whether the first run has ended.

These were weighed, and not built. A lock would not show an order on its way. A command that never takes another nonce would make commands that run at once [fail each other](035-whose-payment-is-it.md).
A resend that cancels the payer's next nonce would end other callers' payments, and would not stop a stream, which signs nonces ahead.

## Cost

- A resend on another machine, as another user, with another `TMPDIR`, or after the temporary folder was emptied, exits 9 where it exited 4. So does one with a salt from an earlier version.
- With no salt, a conflict reads the payer's later statement. It is exit 9 if an identical payment is there, whoever made it, and 6 or 7 if that cannot be read.
- Each resend with a printed salt leaves one link, and so does each conflict of a nonce with no salt. Each lost nonce of a payment that was not acknowledged leaves two. The command never removes these.
  Remove the folder whole, or not at all: a cleaner that takes only a resend's link frees a first run that has been paused for that long.
- A run that can make no more links in its folder, as when the disk is full, exits 4 if it loses its nonce. One that never had a folder goes on as before.
- A salt has 8 random bytes, and had 12.

## Tests

- `a_resend_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it`
- `a_resend_does_not_call_a_payment_unpaid_while_a_dead_runs_later_order_is_on_its_way`
- `a_resend_on_another_machine_calls_a_payment_unpaid_only_if_it_was_cancelled`
- `a_run_that_is_refused_does_not_call_a_payment_unpaid_that_its_resend_has_made`
- `a_resend_with_no_salt_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it`
- `a_resend_with_no_salt_does_not_call_a_payment_unpaid_that_took_a_later_nonce`
- `a_resend_with_no_salt_does_not_call_a_payment_unpaid_whose_later_order_is_on_its_way`
- `a_resend_with_no_salt_on_another_machine_does_not_call_a_payment_unpaid_that_can_still_be_made` is expected to fail, and so are the next three.
- `a_run_that_its_resend_has_stopped_stays_stopped_if_a_cleaner_spares_only_the_mark`
- `a_run_that_is_refused_does_not_call_a_payment_unpaid_that_was_made_from_another_machine`
- `a_resend_of_a_payment_that_is_in_the_ledger_leaves_no_link`

A resend with no salt that wins the nonce has no expected failure, since the test of the rival demands the opposite of the same story.

## Review

An independent review got a false exit 4 from [a copied folder](bug-cl49-a-copied-folder-of-links.md) and from [an emptied one](bug-cl50-an-emptied-folder-of-links.md), and mended both. It added the part for a resend with no salt.
By reading, a folder that another user owns or can write, or that cannot be made, costs only exit 9 in place of 4. A payment that is acknowledged leaves no link of its own.

A second review read that part, and found no wrong answer that the fix had brought. It added the last three expected failures.
It also undid a change that let the careless user of `review/promises` get over an exit 9 from a resend with no salt. That user names the last nonce of a payment that has no twin, so such an exit would be a bug.
