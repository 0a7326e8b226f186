# 813. Old members hear of a rebuild through the store, and have no lease

## K22

A rebuilt shard's old members [go on answering](../bugs/k22-old-members-served-commands.md) if they cannot reach the main shard. The options were reasoned, and only the last was built.

| Option | Why, or why not |
|---|---|
| A lease from the main shard | It is complete. But every shard would stop reading and acknowledging in each outage of the main shard, and `last-resort serve` could not be backed up. |
| A lease that the main shard or the store renews | It is complete too, and stops a shard only when both are out of reach. It needs a bound on clocks' rates, every rebuild would wait it out, and a region that is cut off would lose its own reads. It was [tried later](849-a-lease-was-tried.md). |
| A mark with the operator's signature, on which the process exits, as after a restore | It takes a new signed format, and a supervisor would start the process again and again. |
| **Leave the roster in the store** | The main shard has signed it already, and a host that learns it retires as any replaced machine does. |

It costs each shard's member one more read of the store every 5 s. A rebuild now writes one object, and warns if it cannot. It does not wait for old members to look, so they can answer for up to 5 s after the fence. Members of earlier builds do not look.

## K21

A program that compares a block's height with its shard's final height, and ignores `rebuilds`, [takes a lost payment for final](../bugs/k21-a-program-that-ignores-rebuilds.md). Nothing was built.

| Option | Why not |
|---|---|
| Put the count of rebuilds in tickets | A ticket is in hashed records, and its destination does not know which committee sent a receipt. It would also do nothing for a payment within a shard, which has no ticket. |
| Have a rebuilt committee skip the lost heights | Its final height would still pass the lost block's. |
| Refuse finality to a caller that does not say which count it has | It is the only one that works. But it breaks every program that follows the released pages, which read `rebuilds` from the reply, and a final height is in every status. |

No program of this repository ignores the count, and no teller's caller sees it.
