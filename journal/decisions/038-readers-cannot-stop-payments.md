# 038: Readers cannot stop payments, and reads of the past take turns

An independent review found two things that a `read` token could do.

1. Its share of the gateway's limits was kept under the text of its header. Spelt with other capitals, one token took all 1,024 streams
   of a leader, and nobody could pay. A handful of separate tokens would have done the same with no trick.
2. A question about the past ran to its end in one job, on the one thread that all such questions shared, even if its caller had gone.
   Balances at a height read a whole block for each account, and `in_flight_at` with no counts loaded every receipt ever sent.

## Room for payments

| option | why, or why not |
|---|---|
| A room for `Exchange` apart from feeds | It mends one limit of nine. A payer also needs its nonce, a status to find the leader, and the outcome of a resent order. |
| Reserve a part of each room by kind of request | A payer's read of its nonce is the same request as a reader's. |
| **Two whole sets of limits, by the token's scope** | Chosen. It is one decision, made where the token is checked, and a limit that is added later is covered too. |

The price is that reads can take twice the processor time when both sides flood. Going through all that a reader can hold found five more things:

- **Connections.** Nothing is known of a caller until it has connected, so none can be reserved. At the limit, the oldest connection that has
  shown no token that can pay is closed. Half of the process's descriptors are kept from clients.
- **Bytes.** A request that is half sent, and a reply that is never read, were under no limit. Readers now share 256 MiB for those.
- **Waits for receipts,** which all callers share at the leader. A reader has no use for them, so they and `Exchange` now need the scope `pay`.
  That also leaves readers at most 5,120 calls in the queue into the member's loop, so that queue did not need splitting.
- **A front door's connection to another node** carries 1,024 calls at once. Readers and payers now have one each.
- **The queue and thread for the disk.** There are now two. The request's id carries the mark, because the shard hands back only ids.

## Steps

| option | why, or why not |
|---|---|
| Refuse a question that needs too many blocks | Audits, exports and backups of old heights must keep working. |
| A lane for long questions | Long ones still wait for each other, and outlive their callers. |
| **Bounded steps, in rounds** | Chosen. Between steps a question can wait its turn, or be dropped. |

A sealed height never changes, so each step may use a later view of the member's memory. A round shares one view, and a question that waits holds none.
Receipts in flight leave the member about 65,536 at a time, newest first: the rest is the same question about an earlier block, so the protocol did not change.
[limits.md](../../docs/reference/limits.md#reads-of-the-past) has the numbers.

## Before and after

One run each, of a debug build on a machine that was busy with other work, so the times are rough. For the first row, `kedge dev --proof-ms 50`, and
one token opens `/v1/shards/1/feed/events` at shard 0's leader until it is refused, in twelve spellings. For the others, `kedge dev --proof-ms 50 --accounts 1000000 --custodial`
and `kedge bench --workload bulk --rate 60000 --seconds 60 --cross-share 1`.

| | before | after |
|---|---|---|
| Streams that the token gets, and the operator's payment | 1,024; refused after 3 s, with "the committee has no leader" | 768; acknowledged in 6 to 11 ms |
| `in_flight_at` with no counts, about 90 MB: the member's peak memory | from 357 to 461 MB | from 325 to 342 MB |
| 4,096 balances at height 0, over HTTP | timed out | answered |
| Another token's statement after that | no answer for 55 s | under a second |

After 40 s of that load on 200,000 accounts, `kedge export --at 1` read 163 blocks in 2.9 s. Killed after 0.4 s, it had read 25, and it read no more.

## What is left, and a wrong guess

A snapshot still undoes every block since its height. It used to escape the quarter of a processor that queries get under load, by being one job, and now
it does not, so an old export of a busy shard takes longer. Accounts of a bucket that has since moved away still cost a part of a block each, though within the budget.

I expected a full connection between two nodes to stop a payment outright. It delays it: the client takes the leader to be out of reach, and goes through
a follower. My first two tests of that therefore passed without the fix.
