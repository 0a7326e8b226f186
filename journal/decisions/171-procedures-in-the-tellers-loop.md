# 171. Calls of several steps are `async fn`s that the pure loop polls

**Problem.** A payment is one straight line through the loop: look up, sign, follow. A refund must find its leg, follow that to its credit, read
the earlier refunds, write, and start again if it loses a race. A capture, an opening and an exchange are alike. They had to stay in the loop, so that the simulator runs them, and
plain transfers had to stay as cheap as they were.

| Option | Why not, or why |
|---|---|
| More states in each task | Each call adds states to every topic's handler, and fields to every payment. |
| Ordinary async code in the HTTP layer | The simulator would not run it. |
| **A future for each such call, polled with a waker that does nothing** | It can wait only for a call to its own teller, so it is deterministic, and inherits batching, limits, hedging and timeouts. A plain payment never meets it. |

Only the last was built.

**The API's choices.**

| Choice | Why, and what was passed over |
|---|---|
| `"@alice"` beside `"17"` | Customers' ids are often digits, so a name needs a sign. A second field for each account would double every schema. |
| Names are ASCII. | An accent has two spellings, and each would be an account. |
| An opening has no key. | The name outlasts keys, moves and restores. |
| No `currency` means the first. | Taking the payer's needs a read on the hot path, and would pay yen as cents. |
| A digest's first two bytes say which call made it. | A key's row has no steps, so a hold would have read as `credited`, and a sweep of nothing as `cancelled`. Such digests have 48 bits left. One plain digest in 9,000 has a mark by chance, and costs its retry a read. |
| A check that fails is followed by a fresh read of the key. | A read before the check costs every call a round trip, and misses an attempt that lands between the two. |
| A capture of an ended hold is sent, and declined. | So that the no uses the key, as every other does. |
| A refund's second key is its leg and position, unhashed. | A reader can then say what was refunded, and the metadata stays the caller's. |
| Two members must agree on a name or a hold. | Either chooses who is paid. The amounts of a refund's leg and of its earlier refunds are one member's word. |
| A null `amount` is refused. | An absent one captures or refunds everything. |
