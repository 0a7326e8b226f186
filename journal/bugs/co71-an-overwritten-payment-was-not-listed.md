# CO71. A payment that a liar overwrote was not listed

## How it showed

**Found by** an independent review.

An independent review overwrote an acknowledged payment in real folders, as a leader that lies can where its followers do not know it to have committed. `kedge last-resort compare` said that each held all, and listed nothing.
[CO23](va3-co23-a-false-seating.md) had argued that no honest disk can tell of such a payment.

## Cause

The log only appends records. An overwritten entry is still in its segment, but reading the log passes over it.

## Fix

`compare` lists the orders in each log's overwritten entries. They do not bear on which log to keep, or on whether the command succeeds. The payment is still lost, and shows only until checkpoints have cut that segment.

## Cost

It also lists orders that an honest leader overwrote, which were never acknowledged.

## Tests

- `an_acknowledged_payment_that_a_leader_has_overwritten_in_every_log_is_listed`

## Review

The review that found it made the fix, and saw the test fail without it.
A second read it, and found no fault. A member that starts collects no overwritten entries.
