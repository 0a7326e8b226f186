# 462. Answers say what history cannot show, and a leg has one id

**Problem.** Several answers filled a gap with a guess, or left it out in silence. A refund after a pruned one read as a refund, though 120 of 100 were paid back ([W33](../bugs/w33-refunds-beyond-their-leg.md)). A hold was read back without its reference, metadata or payee. And the second leg of the split `N-4` was `N-5` in statements and `refund_of`, but `N-4` in events.

**Refunds.** A tally now fails if any history that it needs is pruned, and the payment has `refund_unknown`. The shortcut that judged a refund by its present shard alone is deleted. Refusing the read was the other choice, but an event cannot be refused without stopping its stream, and the transfer itself is known.

**Holds and accounts.** What a caller said is only in the request's block. A hold's read finds that through the statement of the account that keeps the hold, and has `is_partial` if it cannot. An account's metadata has a call of its own, so that the commonest read of all costs no block.

**Legs.**

| Option | Why, or why not |
|---|---|
| The transfer's id and a position, everywhere | A receipt has neither, so each credit in a statement would need a block from its payer's shard. |
| The leg's id as an event's `transfer` | Readers that match events to their own transfers would miss later legs, with no error. |
| **The leg's id as `leg_id`, in answers, statements and events** | It is what `refund_of` already was, and every record has it. |

`not_refundable` keeps its reason, so that callers go on working, and gains a `condition` with one value for each cause.
