# 502. A teller withholds other custodians' accounts

A caller with the default token of one custodian's teller read every account of another ([U25](../bugs/u25-custodians-freeze-each-other.md)). Keeping the custodians themselves apart [needs a change to accounts](501-keeping-reads-apart.md). But a custodian's callers have no token for the nodes, so the teller alone can keep them out.

An account is withheld if another custodian's key owns it. Hiding all that the teller's own key does not own would also hide its own customers that sign for themselves.

| How a teller learns the other keys | Why, or why not |
|---|---|
| From its settings | The first custodian's folder would not hear of the second. |
| From the roster | The roster does not list custodians, and those that exist were appointed without it. |
| By asking with each read | It costs a ledger with one custodian a round trip. |
| **By asking a random bucket for its officers each second** | Every bucket has every custodian's lanes, so any shard can answer. A call waits only if it comes before the first answer. |

Nodes of 1858dafc do not know the question, so it is asked from level 5. Until then a teller shows what it did.

| Where the check is | Why |
|---|---|
| A balance, a statement and metadata | On the account that the call reads anyway |
| Keys, holds, transfers and refunds | On one more read of the owner, made only if there is another custodian |
| An opening that finds its name taken | Its answer shows the account, and the caller can name any owner. |
| Events | Inside the reader, before it moves on. A filter after the reader would lose events whenever a page's time ran out during the lookup. |
| Payments and changes | Nowhere. The ledger refuses them, and a resend must get its outcome even after the account was given away. |

## What is left

- The folder's token for the nodes reads everything, and so do `kedge events` and the relay.
- Accounts whose owners sign for themselves are shown by every teller.
- Events go by the present owner, so a reader that lags misses those of an account that has since gone to another custodian.
- A payment from a foreign account can show that a guessed key is used. With the very terms of the first request, it shows that request's outcome.
