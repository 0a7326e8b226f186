# K70. One refund held up every reader of events

## How it showed

**Found by** a review of the known issues. **Part of it is open.**

While the shard of a refunded leg was down, no reader got past the block with the refund, whichever accounts it read. Any signer could make such a claim.

## Cause

A block was given to readers only once all its claims were checked.

## Fix

A claim that cannot be checked within a second is left open. Only a reader that is given that event waits for it, and it first gets the events before.

That reader must wait. An event is the same at every teller for good, and whether it has `refund_of` depends on a record that only the stopped shard has. The payee's statement could confirm some true claims, but could refute none: the claimed nonce may have paid that payee, with the credit still in flight when its shard stopped, or have paid a neighbour. Every running shard is the same in both histories, and the event differs.

## Cost

Readers of all accounts still wait. The earlier expected failure could never have passed, since its stopped shard also had an unread block.

## Tests

`a_claim_on_a_stopped_shard_holds_up_no_reader_that_is_not_given_it`

`a_claim_on_a_stopped_shard_holds_up_no_reader_at_all` is expected to fail.
