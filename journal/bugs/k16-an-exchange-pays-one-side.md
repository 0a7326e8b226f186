# K16 and K66. A closing made an exchange pay one side, or stranded a till's money

## How it showed

**Found by** the known issues, and an independent test then reproduced K16.

A payee was closed 30 ms after the call. The customer got 110 USD for 0 EUR, in 10 tries of 10.

## Cause

The legs are credited by different shards, and a closed account sent every receipt back.

## Fix

At level 4 the receipts of a request in which a till pays are **binding**: a closed account takes them ([351](../decisions/351-binding-receipts.md)). It also takes a payment from its own till on the same shard.

## Cost

A closed account can still gain the leg of an exchange that was under way. A binding transfer has one more bit, which earlier builds cannot read. Both bugs remain below level 4.

## Tests

`a_payee_that_is_closed_while_an_exchange_is_on_its_way_takes_its_side_and_nothing_else`, `no_signer_can_make_its_order_binding_or_carried`, `money_comes_back_from_tills_with_no_resend_and_a_late_resend_pays_once`
