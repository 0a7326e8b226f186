# K21. A program that ignores `rebuilds` takes a lost payment for final

It is open. Clients of 9ce1192c need no longer go on working, but [that alone gives no fix](../decisions/813-no-lease-for-a-shard.md#k21).

## How it showed

**Found by** the review in [decision 234](../decisions/234-what-a-rebuild-uses-again.md).

A client of 9ce1192c calls a payment final once its shard's final height reaches the payment's block. It takes that height from a stream, or from a member's status. A rebuilt committee uses the lost heights again.

Two `kedge pay` commands of that release waited through a rebuild, one for finality within the shard and one for a credit on another. Both exited 0, and neither payee had the money.

## What was tried

Two guards were built for callers that send no `kedge-level`, and run with those commands. After each run, the same two payments were made anew.

1. A client that still waits for a lost block names it in a new stream's first message. So a stream that begins by waiting for one of the 258 heights after a loss hears of no later finality. Nor does any status.
2. The same, and no shard takes such a caller's wait for a ticket from a shard that has lost blocks.

| | Lost, within the shard | Lost, between shards | New, within | New, between |
|---|---|---|---|---|
| No guard | exit 0 | exit 0 | exit 0 | exit 0 |
| Guard 1 | exit 5 | exit 0 | exit 0 | exit 0 |
| Guard 2 | exit 5 | exit 0 | exit 0 | exit 5, though paid |

That client takes any arrival of its ticket for its own credit, and for proof of finality. Guard 2 did not even stop that, probably since the wait already stood when the shard was rebuilt. It also kept every later payment from that shard from being reported. Guard 1 helps only `--wait final` within a shard, and has the old `kedge status` show a false height for ever. Neither was kept.

## Why no fix is possible

A caller asks the payee's shard for the arrival of a ticket that the rebuilt shard has used again.

1. It got that ticket from the new committee. It must be told, since clients of 9ce1192c are to go on working.
2. It got the ticket from the old committee, and was paused through the rebuild. It must not be told.

The question has only the ticket and the caller's token, and the client believes the answer without asking the payer's shard. So the shard sees the same in both.

## Tests

- `a_program_that_ignores_rebuilds_takes_no_lost_payment_for_final` is expected to fail.
