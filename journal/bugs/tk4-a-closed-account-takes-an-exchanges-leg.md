# TK4. A closed account takes the leg of an exchange that had begun

## How it showed

**Found by** an independent check of the promises.

A closing was answered as final with a balance of 0, and the account then had 100.

## Cause

It is the price of K16's fix ([351](../decisions/351-binding-receipts.md)).

## Why it seemed that it could not be fixed

Three promises meet: an exchange pays both sides or neither, a closed account receives nothing, and a stopped shard stops no other. No protocol keeps all three.

Let the two payees be on shards A and B. One is credited first, say A's, and can spend the money at once. Cut B off just before that, and close its payee there. B must answer without A.

- In one history A has credited its payee. B must then credit its own, closed or not.
- In the other, A's payee was closed first, and A credits nothing. B must not credit either.

B sees the same in both, so its closing cannot promise that nothing more will come. A cannot wait for B's consent to be safe from this: a closing after that consent is the same case. Where only one payee is on another shard, a protocol could let that shard decide, and hold the other leg until then. That would make every such exchange wait for two more anchors, leave the general case, and was not built.

## Fix

That argument assumes that B must report the closing as final without A. It need not: B closes the account at once, and the report waits ([460](../decisions/460-a-closing-waits-for-exchanges.md)). That wait first trusted clocks, and now goes by heights ([515](../decisions/515-a-fence-for-exchanges.md)).

## Tests

- `test_a_closing_is_final_only_once_an_exchanges_leg_is_in`
- `a_delayed_exchange_pays_no_account_whose_closing_is_final`
- `test_fast_clocks_stop_no_exchange_and_no_closing`
- `each_attempt_at_an_exchange_looks_at_its_payees_again`
- `a_new_leader_skips_the_exchanges_that_were_looked_up_before_its_first_block`
