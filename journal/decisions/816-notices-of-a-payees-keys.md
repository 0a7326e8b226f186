# 816. Notices of a payee's keys

## The problem

A payee's call runs in the payer's account under a derived key. A cancellation names an account and a key, so it [missed that call](../bugs/zk8-a-payees-paid-key-was-cancelled.md), under either account. The released manual tells callers to send exactly that cancellation, so a new field alone is no fix.

## Options

| Option | Why not |
|---|---|
| Only a new field in reads and cancellations | Released callers still hear a false `cancelled`. |
| Use the caller's key in the payee's account first | A shop that uses an order's number for its capture and its refund, or one key for many payers, would get `key_reused`. |
| Search all shards for the derived key | It finds a call that has run, and cannot stop one that is on its way. |
| A second key that every payee shares | Two payees would collide, and each cancellation would need a second write. |

## The choice

The call writes a notice and then reads the key. A cancellation writes the key and then reads the notice. Both happen on one shard, so one sees the other. That is done in the payee's account and in the payer's. A notice is a request with one check that has no bounds, so it needs no new format, and makes no line and no event.

The notices must be final before the call is signed. Otherwise a rebuild of the payee's shard could lose one while the capture stands.

A first design kept a list of notices for each key. A shop that settles every customer under `settle-2027-01-31` would have made that list as long as its books. So there are two at most: the first call's parties, and "several". With the second, a cancellation is refused until it names the `hold`.

A payer never gets a payee's outcome. It may have meant a payment of its own with the same key, and would take that for made. It gets 409. At first a payee did get it without naming the hold, which was [the same mistake](../bugs/ye1-a-key-got-another-calls-outcome.md).

The field is `hold` and not `by`, because the hold proves who its payee is. With `by`, any token could have left cancellations in a stranger's account.

## What it costs

A payee's first call with a key makes two more requests, waits for one more finality, and needs the payee's shard. A resend does neither. A cancellation makes one more lookup, and a second one of its own key. A read of an unused or cancelled key makes one more lookup. None of that was measured.

A key that was used before the upgrade has no notice. Only `hold` finds it.
