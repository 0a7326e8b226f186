# RE8. The runbook forbade signing again the lost payments that no feed shows

## How it showed

**Found by** an independent review of [RE4](re4-signed-again.md).

After a backup, account 1 paid account 3 on the same shard, and account 5001 was opened there. That shard was then lost. Neither was in any saved feed,
and the runbook said that no payment but those in the feeds may be signed again. So the payee would never have had its 30.

A payment to 5001 had also come back before the opening, and had been made anew. The feed showed both as `sent`, and the page did not say to leave the first out.

## Cause

The steps that mended [RE4](re4-signed-again.md) took the feeds for the whole record. A lost shard's own payments and openings are in none.

## Fix

[The steps](../../docs/operating/restoring.md) have each owner apply the rule of nonces to its own books too. They leave out what was declined or came back,
list each payment once, and keep its reference.

## Cost

None.

## Tests

`the_runbook_finds_the_payments_that_no_feed_shows_and_passes_over_those_that_came_back` follows the rule on real processes, and fails if the page no longer gives it.

## Review

An independent review read the steps and the test, and found no fault. The test's hold on the page is only that three phrases are there.
