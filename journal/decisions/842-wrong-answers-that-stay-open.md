# 842. Wrong answers that stay open, and why

Each of these was read through again, and none of the ways below was built. Each has a test that is expected to fail. [ZK4](841-a-batch-ends-with-its-label.md#what-is-left-of-zk4), [X13](../bugs/x13-two-senders-of-one-unsalted-order.md), [X6](../bugs/x6-a-paid-key-was-cancelled-by-path.md) and [OU11](../bugs/yb7-a-closed-account-was-lent-to.md) have their reasons beside their stories.

## X12. An old cursor fits any order

No fix is possible. Before 4a168be5, one position had the same bytes in either order and any period, so nothing shows which it was given for. To refuse those cursors would stop every reader that has saved one. Its next page gives it a cursor that is checked.

## X4. A till is named for the dealer

Only an issuer, a dealer with a key of its own, lanes that may not freeze, and level 5 still need a till.

| Way | Why not |
|---|---|
| The teller reads each credit's payer | Within a shard, nothing marks an exchange's leg, so nearly every page of every statement would take another round. Across shards, a page would need the payer's shard. |
| Members put the dealer into lines and events | It is a new format for both, and old history would lack it. The dealer has a debit to the till already, so `from` could not change without counting that money twice. |
| Let an issuer opt in to remote debits | It removes the commonest case, and lets any entry of the custodian's make money. |

## X5. A credit follows `account.closed`

An event's place is fixed by its block, so the end of a closing needs a record of its own.

| Way | Why not |
|---|---|
| The teller closes the account once more when its wait ends | That would undo a reopening in between. And a closing that nobody waits for would get no such event. |
| A state `closing`, and a step that ends it | It is the real fix. It takes new terms in evidence, exports and restores, and an index from which tellers finish abandoned closings. |

Returns, releases and entries that had begun would still follow that event.

## X1. The events of an account that was given away

The filter needs the owner at each event's time. Events show each new owner, and not the one before. So a reader would have to search each withheld account's history, and could not once that is pruned. To search only accounts that were opened for its own key would miss imported ones, and those that it had only for a while. It waits for [custodians on accounts](501-keeping-reads-apart.md).
