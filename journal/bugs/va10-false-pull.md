# VA10. One false pull lifted a channel's limit for the term

## How it showed

**Found by** an independent review of 38db579.

With the destination down, 200 receipts waited in a channel whose limit was 8, and no payment was declined as busy. One member of the
destination had sent one pull before.

## Cause

The source's leader kept the highest count of credits that anybody had named, however high.

## Fix

The count is capped at the receipts that are anchored when the pull comes, since no later one can have been credited.

## Cost

Nothing. A liar that repeats the lie still lifts the limit while it does, and its last lie covers the receipts that were anchored by then.

## Tests

`one_false_pull_does_not_lift_the_limit_of_a_channel`.

## Review

An independent review read the fix, and found no fault. The cap is the outbox's end, which no message can raise.
