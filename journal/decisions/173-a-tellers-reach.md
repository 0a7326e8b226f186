# 173. What a teller does about members that are far, cut off or down

| Problem | Chosen | Not chosen, and why |
|---|---|---|
| One ranking timed all questions. A linearizable read at a near follower waits for a far leader, so that member looked slow, and lookups left the region. | Lookups and other questions are ranked apart. | A region in the teller's settings makes their folders differ, and can be wrong. |
| A teller that reached only followers gave 503 or 504. | After 2 s of silence from a leader that followers still name, one of them passes batches on, and is polled every 50 ms for finality and arrivals. The leader is probed meanwhile. | Relaying watches too would hold a call open at two nodes. |
| A retry or a status check waited for the payee's shard, and failed while that was down. | After a second, a retry is told that the leg is `in_flight`. A read still fails. | Reads did the same at first, and [the check](214-checking-the-market.md) saw `credited` turn back into `in_flight`. |
| A member's word that an operator is needed was overwritten by the next member's `catching up`. | It is kept, and is the reason `needs_operator`. | |

Each has a test against scripted members in `crates/teller/src/tests/reach.rs`.
