# RE35. After a restore, a file passed over the second of two lost payments with one reference

## How it showed

**Found by** an independent tester, on real processes, while testing [RE33](re33-a-whole-file-after-a-restore.md).

A payer made two payments of 100 to one payee after a backup, both with the reference `rent`. After the restore, a file with both was refused, and so it was split.
The second part said `1 paid earlier`, and exited 0. The payee stayed 100 short. With two references, both were paid.

## Cause

The steps named no way to sign again but a file, which pays each reference once. Other payments may share a reference, or have none. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) keep the file for payments that came from one, and give plain `kedge pay` for the rest.

## Cost

None.

## Tests

`the_runbook_makes_both_of_two_lost_payments_that_share_a_reference` leaves the payee short with the old page. Its only hold on the page is one phrase.

## Review

Another independent tester reran the case. Both payments were made by the new steps, and one by the old.
