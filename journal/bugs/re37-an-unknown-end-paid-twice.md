# RE37. After a restore, a payment of unknown end was paid again though the backup held it

## How it showed

**Found by** an independent tester, on real processes, while testing [RE34](re34-an-unknown-end-took-the-funds.md).

A `kedge pay --file` of three lines and a plain `kedge pay` were killed once their orders were in. A backup followed, and the shards were lost.
No list or books showed those payments, so their owners signed them last, as step 7 said. All four were paid twice, in two runs of two. With no command killed, none was.

## Cause

RE34's exception spoke of any payment of unknown end, and could be read as an exception to step 6, which rules out the plain payment by its nonce.
A killed file has printed no nonces, so step 6 could not be applied to it at all.

## Fix

[The steps](../../docs/operating/restoring.md) say that the exception changes only the order of lost payments, and that a payment whose nonce nobody knows is not signed again.
In two more runs of the case, nothing was paid twice.

## Cost

A line of a killed file that really is lost could stay unpaid, which was [RE38](re38-a-killed-file-has-no-nonces.md).

## Tests

Both of these pay twice with the old page. The only hold of each on the page is one phrase.

- `the_runbook_repeats_no_payment_of_unknown_end_that_the_backup_holds`
- `the_runbook_repeats_no_line_of_a_killed_file_that_the_backup_holds`

## Review

Another independent tester reran the case, and followed the steps with a killed `--stdin` and a Python wallet that paid on both sides of the backup. Each of their payments was made once.
It found [RE39](re39-a-refusal-signed-again.md), [RE40](re40-one-payment-two-nonces.md) and [RE41](re41-still-owed-at-a-second-restore.md), which this change did not cause. The Rust wallet was not run.
