# VF1. A lie in the keyed check changed the wrong payment

**Found by** running CI's steps again and again on a busy machine.

## How it showed

`testing.review.keyed --quick` exited 2 with `missed ['money_stays_in_a_till']`, though every promise had held. Told about each of that record's nine exchanges in turn, the lie was missed for four.

## Cause

The check was wrong. The lie means to cut the till's leg to 0, and found it by its reference. The dealer's payment into the till has the same reference, and came first if the dealer was on shard 0 and the till on shard 1. Cutting that debit leaves the credit as it was, so no money stays in the till. The judge caught the forgery, but by other promises than the one that was asked for.

## Fix

The lie finds the leg by its reference and its payee, as `half_an_exchange` already did.

## Tests

The lie is caught for all nine exchanges of that record. Every other lie of that check was told about up to 14 candidates in turn, and none was missed.
