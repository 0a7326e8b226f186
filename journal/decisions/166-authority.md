# 166. What a teller's key can do, and how money gets in without an issuer's

A teller must open and freeze accounts, take deposits and pay withdrawals. Its key is on every teller's machine, so it is the one most likely to be stolen.

| Power | Who has it | Why |
|---|---|---|
| Open, freeze, close | Every lane of a teller | One kind of lane, so any batch can carry any step. A thief gains little beside the key's own accounts. |
| Replace any owner | A folder made with `--recover`, with another key | It can take any money. It is also the only way back from a stolen teller's key. |
| Issue | The issuer's key, which no teller has | A thief could otherwise pay out 2^63 units. |

## Deposits

| Option | Why, or why not |
|---|---|
| The issuer's key in tellers | A theft has no bound. `kedge dev` does it, as its money is not real. |
| A second teller that holds only the issuer's key | It is one more service, and is just as online. |
| **A float: an ordinary account, `float:CODE`, that the operator tops up** | Built. A theft is bounded by the float, and no new rule or route is needed. Deposits are declined when it runs dry. |

## Issuing

The main shard defines a currency, and the issuer's shard must then open its account.

| Option | Why, or why not |
|---|---|
| The command submits the evidence | If it dies between the two steps, the currency is listed and has no money. |
| **Any leader logs the evidence while its state lacks the issuer** | Built. An account opens once, so failovers, moves and a restore need no further rule. |

The main shard cannot see accounts, so only the command refuses an issuer that is open. Its number is below those that tellers get, which left one race: the operator's own `kedge open` of that number in the same second. [222](222-races-with-closing-and-rekeying.md) closes it.

A restored ledger has issuers and an empty roster. `kedge bootstrap` defines the backup's currencies again. Until then the next currency would get a number that has money already, so on a restored ledger `kedge currency add` audits first.

## Readers that know one currency

An issuer has 2^63 - 1 units, so one more line in `kedge export` would break every script that adds up balances. The export keeps its three columns and the first currency, and `--all` has the rest.
