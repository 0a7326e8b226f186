# TK4. A closed account takes the leg of an exchange that had begun

## How it showed

**Found by** an independent check of the promises.

A closing was answered as final with a balance of 0, and the account then had 100.

## Cause

It is the price of K16's fix ([351](../decisions/351-binding-receipts.md)).

## Why it is not fixed

Three promises meet: an exchange pays both sides or neither, a closed account receives nothing, and a stopped shard stops no other. No protocol keeps all three.

Let the two payees be on shards A and B. One is credited first, say A's, and can spend the money at once. Cut B off just before that, and close its payee there. B must answer without A.

- In one history A has credited its payee. B must then credit its own, closed or not.
- In the other, A's payee was closed first, and A credits nothing. B must not credit either.

B sees the same in both, so its closing cannot promise that nothing more will come. A cannot wait for B's consent to be safe from this: a closing after that consent is the same case. Where only one payee is on another shard, a protocol could let that shard decide, and hold the other leg until then. That would make every such exchange wait for two more anchors, leave the general case, and was not built.

## Tests

`test_an_account_whose_closing_is_final_is_not_paid_by_an_exchange` is expected to fail.
