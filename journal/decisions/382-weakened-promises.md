# 382. Promises that were weakened, or that contradict each other

## The problem

A reading of the documents found places that promise less than they did, or than another page does. A reader who had written none of them decided each: a bug, the stated price of a fix or feature, or a slip of the pen. For a bug, the promise keeps its words in [the list](../../testing/review/promises.md), and the README has the bug until it is fixed.

## Bugs

| | Promise | The bug |
|---|---|---|
| W19 | D89 | K18: a trial payee that is closed meanwhile. |
| W20, W21, W22 | B44, B45, B60, B64, D83 | Bad links, starved machines and rolls delay credits past their figures. |
| W23 | D128 | K17, which is fixed at level 4. |
| W24 | D38 | Members can pass their budget of memory. |
| W26 | D66 | The tests need cargo-nextest and SeaweedFS. No feature requires that of `cargo test`. |
| W29 | The clients' "or neither" | K16, which is fixed at level 4. |
| W36 | B40 | OP3 and U44: commands of 9ce1192c fail on an upgraded ledger. |
| W37 | D11 | K13 is fixed. Of U23, a line whose reference and terms have both changed is left. |
| W38 | D69 | Tokens with large batches get unequal shares. |
| W39 | D32 | The further acts that can lose a payment are open bugs, and the runbook only warns of them. |

## Prices

| | What was given up | What for |
|---|---|---|
| W13 | A start no longer reads the whole archive. | Restarts that do not grow with history. The rest is checked within a week, and every read checks what it reads. That damage can go unseen meanwhile is a listed bug. |
| W15 | A teller's machine or a recovery officer can spend for others. | Custody and recovery are those powers. Each still needs a key that the account or the operator has named. |
| W16 | The operator's key alone can take everything. | It appoints the recovery officer, and vouches for replaced main keys. |
| W17 | A drained member leads if no other could. | Otherwise a drain could stop a committee, against D23. A slow leader that keeps its lead is a bug. |
| W18 | A silent seat is excused after 8 s. | A survivor may restart soon after a region is lost. D28 still holds. |
| W25 | `kedge replace` needs the main shard, and a whole backup needs every shard. | A replaced machine's key stops counting, and a backup leaves out nothing acknowledged. A partial backup is written otherwise. |
| W34 | Events of blocks that only one member keeps are `not_kept`. | One liar cannot change an event. The reader is told, and misses nothing in silence. |

## Slips

| | |
|---|---|
| W27 | Two measurements that do not compare. N1 has no figure. |
| W28 | "Will not be undone" left out the limit of three damaged seats, beyond which no code can keep it. |
| W31 | A split's payees are checked first. One on another shard can still be closed while its leg travels, and only a lock across shards could prevent that. |
| W32 | Only an order by nonce is declined as `destination_busy`. The ledger leaves a keyed request's key unused. |
