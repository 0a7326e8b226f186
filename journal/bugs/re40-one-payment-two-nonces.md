# RE40. After a restore, a payment that had had two nonces was paid twice

## How it showed

**Found by** an independent tester, on real processes, while testing [RE37](re37-an-unknown-end-paid-twice.md).

- A lost payment with nonce 1 was signed again after a restore, and got nonce 0. That ledger was backed up, lost and restored too. The owner's books still had nonce 1, which step 6 called lost,
  and the payee was paid twice. The same happened when the first backup was used again. Each case showed in two runs of two.
- A shard was killed under a file, which printed a line as unknown. Another payment took that nonce, and a second run paid the line with the next. After a restore, both nonces counted as lost.
  Signed with plain `kedge pay`, which step 7 allows, the line was paid twice in two runs of two. Signed from a file, it was paid once.

With one nonce for each payment, every balance came back.

## Cause

The steps knew a payment by its payer and nonce, as if it could have only one.

## Fix

[The steps](../../docs/operating/restoring.md) count such a payment once, by the nonce with which it was last signed. Each of the three cases was run again, and nothing was paid twice. Another independent tester reran the three, with the same result.

## Cost

A payment whose last signing was declined is now left out even if an earlier nonce would have listed it. That widens [RE41](re41-still-owed-at-a-second-restore.md).
A confirmed payment can also be left out if a restore is given up for a newer backup, which is [RE42](re42-a-newer-backup-after-an-older.md).
Since their fix, the last nonce decides only within one ledger.

## Tests

`the_runbook_repeats_no_payment_that_was_signed_again_before_a_second_restore` pays twice with the old page. Its only hold on the page is one phrase. The file's case has no test of its own.

## Review

When RE41 was fixed, this test was rewritten, and then passed even with the page from before this bug's fix. An independent tester saw that, and mended it. It fails with such a page again.
