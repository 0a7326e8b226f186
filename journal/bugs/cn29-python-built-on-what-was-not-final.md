# CN29. Python resent a lost order by itself, and cancelled before finality

## How it showed

**Found by** a review of the fixes for lost blocks.

`submit` waited for a later stage by sending its orders again, so it made again what a rebuild had lost. `cancel` called its answer definite, though a rebuild could free the nonce for the payment.

## Cause

Both took an acknowledgement to last.

## Fix

Before each further attempt, `submit` reads its newest order that is not final, and raises `Unknown` if that is lost. `cancel` reads until its winner is final. At first both read the payment, which needs the payee's shard, as an independent test of the fix found (TN4). They now read the record in its own shard's feed.

A whole rebuild between that read and the attempt would still let one resend through. It has the order's own nonce.

## Cost

One more read for each attempt after the acknowledgement. `cancel` takes as long as finality.

## Tests

- `test_a_wait_that_outlasts_a_loss_does_not_send_the_lost_order_again`
- `test_a_cancellation_names_no_winner_that_can_still_be_lost`
