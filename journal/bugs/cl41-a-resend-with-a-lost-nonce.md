# CL41. A resend with a nonce that the first run had lost called a paid payment unpaid

Since [CL42](cl42-a-resend-beside-its-first-run.md) a payment never takes another nonce, so this fix is gone. Its first test is now `a_run_that_has_lost_its_nonce_takes_no_other_and_its_resend_says_the_same`.
The last now shows that a salt of this earlier version gives exit 9, with no search. The rest of this page tells of the fix as it was.

## How it showed

**Found by** whom is not recorded.

`kedge pay 1 3 250` lost nonce 0 to another caller, said so, and paid with nonce 2. A resend with the first line that it had printed exited 4, which says that paying anew is safe.
If the winner was an identical payment with no salt, it exited 9, with advice that led to the same. A script that keeps the first line, or a log that lost its end, is enough.

## Cause

Each nonce got a new salt, so nothing in the ledger tied the payment to the first line. [CL37](cl37-a-salt-that-nobody-heard.md) only made sure that the later lines were written.

## Fix

A payment keeps its salt from nonce to nonce. A resend that finds its nonce taken reads the payer's statement from there on, and asks of each order with the same payee and amount whether it had that salt.
If one had, the resend exits 9 and names its nonce. If it cannot see every later order, it exits 6, or 7 if they are pruned.

What is not in the ledger yet cannot be found. That is [CL42](cl42-a-resend-beside-its-first-run.md).

## Cost

Before it exits 4 or 9, a resend with a salt reads the payer's later statement, and makes two reads for each later order with the same payee and amount.
If the payer has moved since, it reads the whole statement. `--timeout` applies to each read.

## Tests

- `a_resend_with_a_nonce_that_the_first_run_lost_finds_the_payment_under_its_later_one`, for both kinds of winner, and after a move
- `a_resend_that_lost_its_nonce_does_not_take_a_later_payment_of_another_caller_for_its_own`, which passes without the fix too
- `a_resend_does_not_call_a_payment_unpaid_if_later_orders_are_pruned`

## Review

An independent review hid the later order in a home that had pruned it. The resend exited 7, and one whose later orders were all kept exited 4. That is now a test.
