# 810. An arrival's end is kept back unless it is sure

## The problem

A shard tells what became of a receipt before the block that took it is final, because the source sends a lost receipt again. That saves a proof's time on every payment between shards. It is right only if the second delivery ends as the first did.

The exceptions were a list, which grew by one bug at a time: openings, reopenings, ceilings, entries. Testers then found [closings and adoptions](../bugs/ze1-zf1-a-final-outcome-changed.md).

## The options

These were reasoned, and only the last was built.

| Option | Why, or why not |
|---|---|
| Add the two cases to the list | The next kind of record would be told too early again. |
| Tell every end only once it is final | It adds about a second to every payment between shards. |
| Let arrears last until forwarded receipts are back | It mends ZF1 alone, and the leader would have to follow receipts through other shards. |
| **Name what is sure, and keep all else back** | Built, as `Unsure::rests_on`. |

## What is sure

| Arrival | Why no loss changes it |
|---|---|
| A credit to an account that has been here, open and without a ceiling since the last final block | Whichever blocks are kept, it takes the receipt again. Closings, ceilings and moves wait for the arrears. |
| A return that reaches its payer, and a bucket | Nothing refuses those. |
| A receipt that is forwarded or sent back | That is no end, and callers are told `in_flight`. |

The accounts are turned round too. Any record of a change makes its account unsure, unless the account took every payment just before that piece. The match over records has no default, so a new kind must be placed.

A signed loss may keep blocks that are not final. So the function asks that the payee took payments after every piece, and does not just compare the last final state with the present one.

Every road goes through `Chain::delivery` or the ranges of credits, and both ask the one table. So tellers, nodes' HTTP API, `kedge pay` and old programs are all covered, with no new format. Members of an earlier build go on telling too early until they are rolled.

## Wrong guesses

- That forwarded receipts should be kept back too. A status check would then get 503 for a payment that is plainly in flight, all through a move. Those who follow an onward ticket already allow for its being used again.
- That the shard was the only place. `Client::payment` reads an entry's decision from its block when the leg was debited in the same stay, and called that final.

## The cost

A plain credit costs two lookups in maps that are nearly always empty, where it cost one. That was not measured. After a move, credits to that bucket are exceptions in the ranges until the adoption is final, so tellers ask about those by ticket for about a second.
