# 812. The simulator rebuilds a shard just after an answer

## Why it missed ZE1, ZF1 and ZF7

It rebuilt shards under load, but never beside a late payment, a move and a closing at once. A block is final there in 400 ms, so little was ever at stake. And it forgot what a rebuilt shard had said of arrivals.

## What was added

`scenarios/stored/lasting.rs` plays a list of acts through real tellers: pay, refund, close, reopen, move, part two shards, and stall shard 0. Calls stay open meanwhile. Shard 0 is rebuilt at the first answer after the last act, and callers send everything again. Each answer that was called final must then be the outcome, the balances must be what the outcomes add up to, and each sale's list must have all its refunds.

Four lists are written out, and told with the rebuild after each act that follows the stall, or at each step of a refund. Others are drawn from seeds. CI has 6 of those, and `KEDGE_STORE_SEEDS` gives more.

| Planted bug | Stands for | Found by |
|---|---|---|
| `return-told-before-it-is-final` | ZE1 | `a_return_that_rests_on_a_lost_closing_is_not_called_final`, and the story of a refund that came back |
| `credit-told-before-its-adoption` | ZF1 | `a_credit_that_rests_on_a_lost_adoption_is_not_called_final` |
| `refund-overtakes-its-lost-credit` | ZF7 | `a_refund_that_is_open_while_its_sales_credit_is_lost_is_counted` |

All the stories take about 30 s of CPU in a debug build.

## What did not work

- The 6 drawn lists find neither ZE1 nor ZF1. Each takes five or six acts in the right order.
- At first a lost closing was sent again only if its call had ended. The open call then ended as unknown, nothing overtook the receipt, and ZF1 was missed.

The simulator has no `last-resort start`. That was tried on real processes only.
