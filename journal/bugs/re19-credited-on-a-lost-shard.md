# RE19. The runbook missed a payment that a lost shard had credited and the restore returned

## How it showed

**Found by** an independent tester, on real processes.

Account 5001 was opened and paid 700 from another shard. A backup had the debit and not the opening. The payment was credited, and the payee's shard was then lost.
The restore gave the 700 back to the payer. The runbook's steps did not list the payment, and forbade signing it again, so both owners took it for paid.

## Cause

The steps listed a `returned` line of `settled.csv` only if the old ledger had credited it, and the only record of that was on the lost shard.
Owners never got that file, and by its nonce the payment looked kept. The check of the promises did not see it: it already listed every such line that had not come back, which the page did not say.

## Fix

[The steps](../../docs/operating/restoring.md) list every `returned` line, unless a feed or the owner's books show that the payment came back in the old ledger. Owners get their lines.
`kedge restore` points to this.

## Cost

A payment that the old ledger would have returned, and of which nobody has heard the end, is signed again. Its payer had the money back, so it is paid at most once.

## Tests

`the_runbook_finds_a_payment_that_only_a_lost_shard_credited_and_the_restore_returned` follows the rule on real processes. It failed with the old page, on which its only hold is that two phrases are there.

## Review

An independent tester followed the steps as an operator and as owners, with six `returned` lines, of which five had been credited on the lost shard. Each was paid once.
Two older gaps in the steps showed: [RE29](re29-cancelled-and-signed-again.md) and [RE30](re30-signed-again-too-early.md).
