# RE38. After a restore, the lost lines of a killed file stayed unpaid

## How it showed

**Found by** an independent tester, on real processes, while fixing [RE37](re37-an-unknown-end-paid-twice.md).

A `kedge pay --file` of three lines was killed after a backup, once its orders were in, and was not run again. Then the shards were lost. The payee kept no books.
[The steps](../../docs/operating/restoring.md) paid none of the three again, in two runs of two. With the command left to finish, they paid all.

## Cause

The command had printed nothing when it was killed, and the steps tell a lost payment by its nonce. A backup holds no references. So such a line looked like one that the backup holds.

## Fix

The command says each line's nonce and reference on stderr before it sends, as `--stdin` does, and again if the line gets another nonce. Its stdout is as it was.

The steps go by the highest nonce that any run on the old ledger said for a payer's reference. That repeats nothing, since a line is signed for a nonce only if no lower one has paid it.

Signing every such line again had been tried before. It pays twice those that the backup holds, which was RE37.

## Cost

One line on stderr for each order. An owner who does not keep it is no better off than before, and a run goes on if stderr cannot be written.
A caller that pipes stderr must read it. One that did not was held up after 1,165 lines, where the earlier program paid all 1,500.

A run can be killed after another order has taken its nonce, and before it says the next. If the backup holds that order, the steps pass over the line, which the old ledger never paid either.

## Tests

`the_runbook_makes_a_lost_line_of_a_killed_file_that_no_feed_shows`, in `crates/cli/tests/recovery.rs`, fails without the fix. It kills a run with one line in the backup, one that is lost and has had two nonces, and one not yet sent.
It then pays by what the run printed. Its first form, which was expected to fail, killed nothing and read no output.

## Review

An independent tester killed 284 runs of files across the restores of [RE41's review](re41-still-owed-at-a-second-restore.md#review), and went by what they had said. No line was paid twice.
The test fails with the earlier program. It did not read the page, and now fails with the old page too. Unlike its first form, it demands nothing for an owner who kept no output. Nothing could serve that owner, as the cause shows.
Runs that share a log could garble what they said, which was [RE43](re43-two-runs-garble-one-log.md).
