# 731. A teller withholds other custodians' customers that sign for themselves

## The problem

After [502](502-a-teller-keeps-to-its-own.md), every teller still showed the accounts whose owners sign for themselves, whoever's customers they were ([U25](../bugs/u25-custodians-freeze-each-other.md)). Freezing such an account was already refused, since [500](500-a-custodian-controls-what-it-owns.md).

## The options

| Option | Outcome |
|---|---|
| Show an account to whoever signed its opening. | Members give a request without its lane or signer, so it needs a new question. |
| Show only the accounts that the teller has the key of, as for freezing. | Built first, and dropped. The check of payments by key runs beside the custodian of `kedge dev`, and gives accounts to heirs. It then broke nine promises. For example, 44 of 3,148 checks found a key with no outcome, and 74 of 14,407 found events out of order. A custodian must be able to finish what it began on an account that it has given away. |
| **Go by the key that the account was opened for.** | Chosen. The record of the opening has it, and is the first line of the account's statement. |

Where there are several custodians, an account that none of their keys owns is shown as follows.

| The account | Who shows it |
|---|---|
| A teller opened or imported it, and then gave it away. | That custodian's tellers, while the record of the opening is kept |
| A teller opened it for the customer's own key. | None but a recovery officer's. Nothing says whose it is. |
| It has no name, so the operator or the genesis opened it. | Every teller, as before |

A teller searches for each such opening once, and remembers a million. A ledger with one custodian makes no search, and neither does an account that a custodian owns.

An opening that is sent again must not be refused, or a caller whose first answer was lost would think that it had failed. For a withheld account it gets the first answer again, with a balance of zero and `replayed`.

## Why a custodian's token for the nodes still reads everything

[501](501-keeping-reads-apart.md) needs accounts to name their custodian. This time the question was whether the gateway could go by what an account already has, its owner. A token could name its custodian in its id, with no new format. The design was worked through for each question that a teller asks, and not built.

| Obstacle | Why it is no small one |
|---|---|
| A record names accounts, and not their owners. | A payment by id is the asker's if either party is. The payee, or a bucket that has moved, is on another shard. So each status check would need a second shard, and a node has no right to ask one: it holds [only a pass](730-passes.md). |
| Today's owner is not the owner at the time. | A teller finds a resend's outcome by reading the key and the record. Once the account was given away, both would be refused, and a payment that was made would be reported as forbidden. |
| In a batch, a withheld item looks like an absent one. | Lookups of keys, requests and accounts have no third value. An absent key is paid again. |
| A teller reads what is not its own. | It checks a refund against the earlier ones in the payer's history, reads shards' books to end a closing, and imports under a staging key. |

Guarding only balances and statements would have made the expected failure pass. It was not done, because ids are consecutive, so the records by id and the events give the same facts.

## What is left in a teller

A change that is sent again under its old key answers with the account as it stands, even after the account was given away, or to a caller who has guessed both the key and the terms. The resend must get its outcome, and the answer has no form without a balance.

An issuer is the operator's account, so every teller shows its statement, and with it each custodian's funding. An account that passes from one custodian to a second and then to its customer is shown by the first.
