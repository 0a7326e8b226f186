# TU8. An exchange paid one side, when a rebuild lost its payee's opening

## How it showed

**Found by** an independent test of the fixes.

An account was opened with `wait_for: acknowledged`, and at once named as the payee of an exchange on another shard. A rebuild lost the opening, and the final exchange ended as `partly_returned`.

## Cause

The teller took any payee that it could read.

## Fix

At level 4 it waits until the opening of each payee on another shard is final. An opening on the customer's own shard cannot be lost without the exchange.

## Cost

Two to four more round trips for each exchange, and up to a proof's time if a payee has just been opened. A caller who asks only for the acknowledgement waits too, since both legs or neither are promised to all.

## Tests

- `an_exchange_waits_until_the_opening_of_a_payee_on_another_shard_is_final`
