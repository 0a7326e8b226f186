# K21. A program that ignores `rebuilds` takes a lost payment for final

It is open, and no node can fix it while clients of 9ce1192c must go on working.

## How it showed

**Found by** the review in [decision 234](../decisions/234-what-a-rebuild-uses-again.md).

A client of 9ce1192c calls a payment final once its shard's final height reaches the payment's block. It takes that height from a stream, or from a member's status. A rebuilt committee uses the lost heights again.

## Why no fix is possible

Take two such clients. One holds an acknowledgement in a lost block at height *h*, and the other holds none. Each now pays at the new committee, in a block at *h* or above, and waits.

They send the same messages, since a client names only the highest block that it waits for. So they get the same answers. If those ever show that block as final, the first client calls its lost payment final. If they never do, no such client can see any payment on that shard become final again.

Skipping the lost heights does not help, because a final height covers all below it.

A node could tell these clients from those of 249b0461, which send `kedge-level`, and refuse them after a loss. That is the second outcome, and it would also stop programs that heed `rebuilds` and send no level. Refusing them only for a while fails too, since a paused client can wait for any time.

## Tests

- `a_program_that_ignores_rebuilds_takes_no_lost_payment_for_final` is expected to fail.
