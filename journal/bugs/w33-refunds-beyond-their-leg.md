# W33. Refunds that a payee signed added up to more than their leg

## How it showed

**Found by** a comparison of the manual's promises.

A payee signed two refunds of 100 for a payment of 100. Both had `refund_of`, and the list said that 200 were refunded.

## Cause

Each refund was held against the whole leg, and not against what was left of it.

## Fix

One that is more than is left at its place in the list is a plain transfer. A read of any refund but the first goes by the same list.

## Cost

Such a read also reads the refunds before it. At first a true second refund then read as a plain transfer once the leg's credit was pruned, and got 503 while a former home was down (TN5). Now the claim stands unless the list, read within half of the call's time, shows it to be false. An event is still held against the whole leg alone, as its page says. A sum there would make the stream search old keys for every second refund, and was not built.

## Tests

`refunds_that_the_payee_signs_do_not_add_up_to_more_than_their_leg` and `test_a_second_refund_reads_as_one_while_its_payees_former_home_is_down`. `the_refunds_that_events_show_do_not_add_up_to_more_than_their_leg` is expected to fail.
