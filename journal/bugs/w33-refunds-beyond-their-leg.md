# W33 and TN1. Refunds that a payee signed added up to more than their leg

## How it showed

**Found by** a comparison of the manual's promises, and by an independent test of the first fix.

A payee signed two refunds of 100 for a payment of 100, and the list said that 200 were refunded. Once the list was fixed, both still had `refund_of` in events. So they had in a read whenever the list was slow.

## Cause

Each refund was held against the whole leg, and not against what was left of it.

## Fix

In the list, one that is more than is left is a plain transfer. Events and reads share `Tally`, which judges a refund by those that came before it.

The first design looked the earlier positions up as the list does. But a signer vouches for its own lookup, so it can use one position any number of times, and a lookup gives only the newest use. Each copy would have counted when it was new. Members now answer a query for a key's first use.

## Cost

Each refund's event and read takes up to three more queries. An event also waits for a shard that the payee has left since the credit. A read gets 503 if the earlier refunds cannot be read.

## What cannot be told

Take a leg of 100, and a refund of 60 at position 1.

- Position 0 paid 40 in one history, and 60 in another. Once its block is pruned, the two differ in nothing that is kept but balances, which any other payment could explain.
- The payee has moved, and its new home has both positions. In one history it had also used position 0 at its former home. While that home is down, a read cannot tell the two apart, and must not need it. The event waits.

At first the claim stood in both cases, since a true refund was to read as one (TN5). Now both have `refund_unknown`, and no `refund_of` ([462](../decisions/462-say-what-history-cannot-show.md)).

## Tests

`crates/events/tests/stream/refunds.rs`, `a_payee_that_uses_a_position_twice_has_one_refund_in_reads_and_in_events`, `refunds_that_the_payee_signs_do_not_add_up_to_more_than_their_leg`, `test_a_refund_reads_as_unknown_while_its_payees_former_home_is_down` and `a_refund_after_a_pruned_one_is_shown_as_unknown`.
