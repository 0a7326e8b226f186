# SI16. The oracle held a record against another entry's disks

## How it showed

**Found by** plain seed 10006881, at 0f77c639 and 17a45b4b: "P1: Leg(10000003074, no reference) is acknowledged, and is on 1 disks". The ledger was right. A dump of the oracle's log showed:

| Entry | Holds | Disks |
|---|---|--:|
| 319, at 30.73 s | a change of limit, by which a till lends 20. The record that was shown is this one's, and was final. | 5 |
| 342, at 33.42 s | a payment of 20 from that till to another account, also with no reference | 1 |

## Cause

A payment's record does not say what made it. The oracle chose among an order, a leg, a release and a loan by which of them was in any log, so a new entry changed its choice for an old record.
[Seed 10002552](../decisions/262-two-seeds-of-the-final-sweep.md) had the same cause. Its fix, in 6c6e9940 and 17a45b4b, excluded releases only for accounts that the operator had opened in that shard's log. It missed accounts of the genesis, those opened by a request, and those that had moved in.

The guess was lax too: any older entry with the same payer and reference, or any that changed the same account, vouched for a new record.

## Fix

Every record has the time of its piece, to the microsecond. The oracle counts only the copies of a piece of that time which holds a possible cause, for every kind of record. A leg must now match in its payee too, unless it pays into a hold. The order of precedence and its exceptions are gone.

Two pieces of one microsecond that could both have left a record can still vouch for each other.

## Test

`a_payment_is_as_durable_as_its_own_entry_whatever_other_entries_could_have_paid`. [276](../decisions/276-the-seeds-that-were-left.md) has the planted bugs.
