# 222. Five races that came with closing, rekeying and currencies

Each had been left as a note. Their tests are in `crates/cli/tests/cli/races.rs`.

## `kedge pay` exited 0 for money that came back

It never asked about a trial account, and took an open payee to stay open.

| Option | Why, or why not |
|---|---|
| Every wait goes on until the credit | Exact. But `--wait acknowledged` would take a second, and fail whenever the main shard is down. |
| Closing in two steps, with every shard's earlier payments delivered in between | Exact and quick. It needs a new state of an account, and no account could be closed while any shard is down. Not built. |
| **`final` goes on until the credit. `acknowledged` asks about every payee.** | Built. The credit follows finality by one hop. |

Two cases are left, and D89 now names them. A payee can be closed after `--wait acknowledged` has seen it open. A trial account's shard gets only 2 s to object, since trials pay to stopped shards on purpose.
The wallets promise nothing before `credited`, and needed no change.

## Two imports funded a customer twice

Its owner gave the account back to the importer between their requests. An owner can restore any state that a step can test, so the ledger's keys now decide. All runs fund an account under the same series of keys, and take the next only if the account still waits after one is used.
The price is a request for each line, where 32 lines shared one. 200,000 lines took 27 s before and 25 s after, and the command 4.3 and 4.9 s of CPU. That is one run each, at a load of over 300 on 32 cores.

## An opening took an issuer's number

`kedge currency add` now opens the issuer before it defines the currency, and the definition then gives it the supply. That needs a mark which says "not yet issued", and can never come back.

| Mark | Why, or why not |
|---|---|
| No balance and no nonce | One declined payment in between would end the currency. |
| A key that nobody has | The opening's event would name a false owner. |
| **It is an officer, and the issue dismisses it** | Built. No step changes an officer, and no account becomes one later. If the command dies in between, the issuer's key can open accounts in one shard until it is run again. |

## A node with an old roster took euros for the first currency

The gateway now always asks an account's shard for its currency. If that is silent for 250 ms, it also asks the main shard, which can say that there is only one. So a past balance costs one more read, and fails only if both are down.

## A member answers a repeated opening by the present owner

That is what the schema says: `OPENED_TAKEN` is "the account exists with another owner". The repeat changes nothing, so the rule stays, with a test and a sentence in the manual.
The first guess was that such an answer is always true. The simulator then showed a deposed leader giving one from its old state, which is a fault of its own.
