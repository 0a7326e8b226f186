# CL42. A resend called a payment unpaid that its first run could still make

## How it showed

**Found by** whom is not recorded.

`kedge pay 1 3 250` was paused after it had named nonce 0. Another caller took that nonce, and the resend exited 4, which says that paying anew is safe.
The first run then woke, took nonce 1, and paid. So it went too if a dead run's order with a later nonce was still on its way, and the resend named the earlier one.

A resend with no salt, or with other terms, could also win the nonce. The first run took it for a rival, and paid a second time.
And a first run that was only ever refused exited 4, though its resend had paid in the meantime.

## Cause

A command that lost its nonce took another, and nothing in the ledger shows that it is about to. And it spoke for a nonce that it had printed as if nobody else could send it.

## Fix

A payment has one nonce for good. The ledger then decides between all who send it, on whatever machine.

- Exit 4 needs either that no nonce was printed, or that another order has it. A wrong key and a token that may not pay are found before a nonce is chosen. Any later refusal is exit 6.
- A first run judges the winner as a resend does. It exits 9 if that is identical and has no salt, or has its own salt and other terms.
- A salt says that it is of this version. With an earlier version's, a conflict is exit 9 unless the winner is a cancellation, since that run may have gone on.

So that commands which run at once [do not fail each other](../decisions/035-whose-payment-is-it.md), they take turns. Each locks a file for the payer before it reads the nonce, and removes it once its order is answered.
A stream keeps the lock while it has orders unanswered, and lets them drain when another command asks for it. A command that has waited for one holder for half its timeout removes the lock ([CL55](cl55-a-queue-that-all-left-at-once.md)).
No answer depends on the lock: whatever becomes of it, the worst is a true exit 4.

`kedge cancel` names its nonce, and needed nothing. `--file` goes on from a lost nonce, which is safe because it goes by references, and takes turns only for the others' sake. The shop does the same.
The Python wallet hands out a batch only once it has stopped trying. The Rust wallet had this bug if it was saving: that is [CL52](cl52-a-saved-batch-beside-its-wallet.md).

A resend with no salt still speaks only of the terms that it is given, since it is the same command whoever runs it. It takes a twin's payment with that nonce for its own, and says so. That is [CL53](cl53-a-resend-with-no-salt-takes-a-twin.md), which is open.
One that also changes the terms is a different order, to the ledger and to the first run.

## What was tried before

A run and its resend first settled, by links in the temporary folder, whether the run could go on. A resend also searched the payer's later statement ([CL41](cl41-a-resend-with-a-lost-nonce.md)).
That failed when the folder was [copied](cl49-a-copied-folder-of-links.md), [emptied](cl50-an-emptied-folder-of-links.md) or partly cleaned, on a clone of the machine, and for a resend with no salt. It is all deleted.

## Cost

- A payment that loses its nonce to another machine, another user, a wallet or a `--nonce` exits 4, where it took the next. A stream stops there. Beside a program that keeps the payer busy, that can be every time.
- A run that is only refused, as by an overloaded shard, exits 6 and needs a resend or a cancellation. It exited 4.
- A paused or stuck command holds up the payer's next by half that one's timeout. Commands that have waited for a whole timeout, as in a queue of many hundreds, race, and the losers exit 4.
- A stream reads a payer's nonce whenever none of its orders is unanswered, where it did so once a second.
- A command that is killed leaves an empty file, until the payer's next command.

Two runs each of a test build on a busy machine, with `--wait acknowledged` and one shard. Every command exited 0.

| | before | after |
|---|--:|--:|
| 100 commands of one payer at once | 2.7 and 3.1 s | 2.0 and 2.6 s |
| a stream of 3,000 lines, of one payer | 0.4 and 0.5 s | 0.4 s |
| the same, of 100 payers in turn | 0.7 and 1.1 s | 8.0 and 8.4 s |
| four streams of 500 lines at once, of one payer | 6.5 and 8.9 s | 1.2 and 1.5 s |

## Tests

These were expected to fail:

- `a_resend_with_no_salt_on_another_machine_does_not_call_a_payment_unpaid_that_can_still_be_made`
- `a_run_does_not_make_a_payment_that_its_resend_has_called_unpaid_whatever_a_cleaner_removes`
- `a_run_that_is_refused_does_not_call_a_payment_unpaid_that_was_made_from_another_machine`
- `a_resend_of_a_payment_that_is_in_the_ledger_leaves_no_file`

These fail without the fix too:

- `a_run_does_not_pay_again_after_a_resend_with_no_salt_has_taken_its_nonce`
- `a_run_does_not_pay_again_after_a_resend_with_other_terms_has_taken_its_nonce`
- `a_line_of_a_stream_is_not_paid_after_its_resend_has_called_it_unpaid`
- `a_run_that_has_lost_its_nonce_takes_no_other_and_its_resend_says_the_same`
- `a_run_that_has_lost_its_nonce_leaves_no_later_order_on_its_way`
- `a_resend_on_another_machine_and_its_first_run_agree_that_a_payment_is_unpaid`

These are for the turns:

- `identical_commands_at_once_each_make_a_payment_of_their_own`, which is unchanged
- `single_payments_and_a_file_get_their_turns_beside_a_stream_that_never_rests`
- `a_run_that_is_paused_holds_up_one_command_and_fails_none`
- `a_run_does_not_take_the_payment_of_a_twin_on_another_machine_for_its_own`
- `a_command_pays_though_it_has_no_temporary_folder`

## Review

Two independent reviews broke the links, and the second recommended this design.

A third ran eight users on two temporary folders for 40 s. They killed or paused commands and streams at random, and then resent or cancelled as advised. They believed in 247 payments, and each payee had just those.
Every exit code of 1,000 commands, in crowds of up to 600, agreed with the balances. It found CL53, [CL54](cl54-an-old-salt-and-a-lookalike.md), CL55 and [CL56](cl56-another-users-lock.md).

The turns had also kept three checks of `--file`, and one of identical commands, from racing. They race again. `a_resend_that_cannot_learn_the_winners_salt_does_not_call_its_own_payment_unpaid` is new, for a winner whose block is pruned or out of reach.
The question whether a winner had a salt is answered by one member, with no proof. So a member of the payer's shard that lies can turn an exit 9 into 4, as it can falsify any plain read.
