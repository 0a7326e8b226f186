# One stream of events

**Problem.** A consumer needed a cursor for each shard, and knew about moves. A feed has no metadata, and a credit does not say which transfer it is a leg of. The target is 300,000 events a second for one reader.

| Choice | Options | Why |
|---|---|---|
| Cursor | A place for each shard, or one position in the order | The first is 600 bytes at 64 shards, on every event. One position is 58 characters and is also the event's id. Two cuts turn it back into each shard's next block. |
| Knowing that a shard has nothing earlier | Ask every shard, or take a cut | With a cut, an idle or stopped shard is not asked at all. |
| Reading a block | The feed and `Query::Requests`, or a new question | Those give 4,096 records and 256 requests at a time, and decode the block for each. Raw blocks would show signed orders that were void to any reader. So the member pairs records with their steps, and sends that. |
| A credit's metadata | Put it in receipts, look each credit up, or remember debits | Receipts are hashed, and 1,024 bytes would grow them twentyfold. The debit came a second earlier in the same stream. On a miss, one lookup finds its block, and that block serves all the credits that follow. |
| A payment within a shard | One event, or two | With one account to an event, ranges of buckets and narrow tokens each get an event exactly once. |

Two traps turned up in pairing records with steps. A stranger's void request can have the same key and come first, so the walk goes backwards. A sweep of nothing leaves no record, and a borrower's next payment looks like the sweep's, so the rest of the request decides.

## Measured

Four shards, their teller and the generator shared 32 cores with other work, at a load of 60 to 90. Each figure is one run of a release build, after `kedge bench --workload bulk --keyed --cross-share 0.75` had left 8,972,010 events with no metadata.

| Reader, from the beginning of an idle ledger | Events a second |
|---|--:|
| `kedge events` | 729,000, at 1.3 µs of CPU each |
| Server-sent events | 611,000 |
| Pages of 10,000 | 382,000 |
| Pages of 1,000 | 85,000, since each page asks for three cuts |

**Following a live ledger missed the target.** At 160,000 payments a second offered, the ledger itself made only 100,000 to 138,000, and the reader got 83,000 to 155,000 events a second and fell 6 to 10 s behind. The likely cause is that members were under strain, which makes reads eight times dearer: about 100,000 records a second from one member. It is not measured on a machine with idle cores, and nor is a reader's effect on payments. Due to final, p99, was 4.3 s and 2.4 s with a reader, and 2.2 s between those without.

**Tried and taken out.** The commit "Ask a shard's members in turn for its blocks of events, several at once" spreads that pacing over five members. A debug build of it was no faster than the release build without it, at a load of 90, which shows nothing either way. Try it again if one shard has over 100,000 records a second.
