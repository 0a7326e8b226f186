# RE3. After a restore, a saved cursor hid every new payment

## How it showed

**Found by** an independent review of 38db579.

A shop saved `next`, as the API's page says. The ledger was restored from a backup, and the shop was paid 7,000. `kedge statement 2 --from 11.0`
exited 0 with no lines, and the feed agreed. All that was paid until the new shard reached block 11 was skipped for good.

## Cause

A cursor was only a block and a position. A restored ledger is a new one, whose heights begin again at 0, and nothing told its block 11 from the old one's.

## Fix

Every cursor that is given out ends with its ledger's mark, the first eight bytes of the ledger's id. The Rust client checks it, and so every front door does.
Another ledger's is refused for good, as `other_ledger`. `kedge follow --json` gives a `next` with each record.

A cursor without a mark is either a record's place or from an older version, and upgrading is itself a restore. So a restored ledger takes none but `0.0`.
It knows that it is restored from the first bytes of its genesis's salt. A field of its own would have made old genesis files unreadable to `kedge restore`.

We first refused cursors from the future. That lapses once the new shard is as old as the old one was, and the shop is then let in and misses all before. It was taken out.

## Cost

The form of `next` changes, and `Client::feed` gives a `Cursor` where it gave a `Place`. The schema gains `Place.ledger`, `Failure.ledger` and a reason.
A ledger that was never restored still takes a place with no mark, so it cannot tell if somebody brings one from an unrelated ledger.

## Tests

- `a_restored_ledger_never_takes_a_cursor_from_before_the_restore`, before and after the new shard has passed the cursor
- `test_a_cursor_of_another_ledger_is_refused_for_good`, over HTTP

## Review

An independent review restored a ledger, and tried old and bare cursors with Python and with `Last-Event-ID`. All were refused. Paging across moves, `follow`, `pay --file`,
`rebalance` and `bench` worked there. It read the console. A member that is asked directly still took an old cursor, which was [RE9](re9-cursors-at-the-node-service.md).
