# 341. A teller asks one more member than it needs

**Problem.** Two liars could have a key paid twice ([K25](../bugs/k25-two-liars-in-one-lookup.md)), and one could falsify a teller's reads ([U30](../bugs/k23-one-members-word.md)).

| Option | Why, or why not |
|---|---|
| Require three members for a lookup, and two for a read | A teller is promised to pay while it reaches two. A former home may have only two, and one member may be the last that keeps a block. |
| Ask the extra member only if it is as near as the others | A liar that answers first would choose its own witnesses. |
| **Ask one more, and go on without only if no other member answers** | Built, in `teller/inquiry/quorum.rs`. |

A member has not answered if it refuses, is silent for 600 ms, or is more than two blocks behind two others. The last matters when only three run: a signer uses the lowest height, and one member that executes slowly would have every batch skipped as stale. Even that member is heard if it shows a key as used. A silent member is not waited for again until it replies.

## Cost

Members do three lookups for each keyed payment in place of two, and two reads for each of a teller's. No region has three members, so in a ledger across regions a lookup now takes a round trip to the next region. Throughput was not measured.

Two tests had counted calls, and were replaced:

| Test, with scripted members | Before | After |
|---|---|---|
| Lookups of 200 payments that leave the teller's region | at most 6 | 202 |
| Calls to payees' shards for 10,000 status checks | under 1,500 | 2,282 |

Doubling the gap between those questions gave 1,647 calls, at up to twice the wait, and was taken out again.
