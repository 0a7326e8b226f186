# 660. A refund rests only on final arrivals

## The problem

[Decision 612](612-a-refund-that-did-not-fit.md) left RF1 open. A refund of 60 out of 100 comes back. A teller sees the return, which is acknowledged but not final, and signs a refund of 100. The payee's shard is rebuilt without the return, and its new committee executes the 100 before it takes the return again. A second teller counts the 60, passes over the 100 as too large, and pays 40 more. Events would deny the 100 for good, since the return comes after it.

Reading for the cause showed a sibling. A leg's refunds are searched for from the block that credited it. If that credit is lost and taken again after a refund, the search begins too late and finds nothing. Only the key window then keeps the leg from being refunded again.

Both have one root: a write rested on a record that a rebuild could take away, or put after it. Earlier refunds and a leg within one shard were already guarded. Arrivals were not.

## Options

| Option | Why not |
|---|---|
| Let a refund that is too large use up what is left | It mends the sum, but events and lists still deny a true refund, and the lost credit remains. |
| Name the arrival's block as the write's premise, as for earlier refunds | It needs no wait. But a record does not say which committee showed it, and a write has one premise where a refund may need several. |
| **Wait until the arrival is final** | Chosen. |

## The decision

A teller that is to write believes the leg's credit, the return of an earlier refund and the return of an exchange's other leg only once they are final. If a record has no anchor, it waits until that height is final and reads the record again, because a rebuilt shard uses heights again. Lists go on showing what is acknowledged.

The tally of events needed no change. It frees room only for a return that lies before the claim, and a final claim makes that final too. A teller's refund now always lies after the returns that it counted on.

The tester reproduced RF1 on real processes, with refunds of 140 on a leg of 100. It also found that a refund which came back while the list was read left too little room. So those that were in flight are asked about again, before a refund is refused or takes all that is left.

Travelling entries then brought a third case, which was found by reading. Such an entry credits a leg in the very block that decides it, with no arrival, and a rebuild could decline the entry instead. That decision is waited for in the same way. A record counts as final only if both members that are asked say so.

## The cost

A refund of a leg that was credited in the last second or so waits that long, as one within a shard did already. While the main shard is down it gets 503. Any later refund asks nothing more than before.

## Tests

`a_return_makes_room_for_another_refund_only_once_it_is_final` and `a_leg_is_refunded_only_once_its_credit_is_final`. Both fail without the change. `a_leg_that_a_travelling_entry_has_paid_is_refunded_only_once_that_decision_is_final` has the third case.
