# RE33. The runbook gave the flag for a file without saying what to take out of it

## How it showed

**Found by** an independent tester, on real processes, while testing [RE30](re30-signed-again-too-early.md).

One line of a file was paid before a backup, and one after. After the restore, the same file was run with `--after-restore` and the nonce from the export. It exited 0, and the first payee had been paid twice.

## Cause

The steps forbid signing any but lost payments. But they also said that `kedge pay --file` knows a payment by its reference, which reads as if it would pass over the rest.
The command's refusal says to take those lines out. Since RE30's fix the page gave the flag beforehand, so its reader never saw that refusal.

## Fix

[The steps](../../docs/operating/restoring.md) say that the command cannot see what was paid before, and that the file may hold only lost payments.

## Cost

None.

## Tests

`the_runbook_repeats_no_line_of_a_file_that_the_backup_holds` pays twice with the old page. Its only hold on the page is one phrase.

## Review

An independent tester cut and split files of several lines after random loads, and none was paid twice. It found [RE35](re35-two-payments-one-reference.md) by putting other payments into a file.
