# 501. Keeping custodians' reads apart

**This is a design, and none of it is built.** One custodian can read another's accounts ([U25](../bugs/u25-custodians-freeze-each-other.md)). [A teller withholds](502-a-teller-keeps-to-its-own.md) what another custodian's key owns. Two expected failures show the rest: the token for the nodes that is in every teller's folder, and a customer that signs for itself.

## What was rejected

| Option | Why not |
|---|---|
| The teller filters, and nothing more | That stops only its callers. The custodian holds the folder, and can ask the nodes itself. |
| Nodes refuse a custodian's token whatever its key does not own | The teller reads an account back after it opens it for a customer's key or gives it away, so a change that was made would be reported as refused. An import reads accounts that its staging key owns. |
| Nodes hide only what another custodian's key owns | Customers that sign for themselves stay readable by all. |
| Nodes filter history by today's owner | A change of owner would change pages that are final. Members that are asked at different moments would disagree, and readers compare their answers. |
| Nodes blank the balance of a foreign account | An old teller would show the blank as a balance of zero. |
| Nodes guard accounts, and leave the feed | The feed and the events have every payment, and so every balance. |

So an account must name its custodian. That is a change to accounts' terms, and is best made together with the next one.

## The design

1. **Terms name a custodian** by a small number that the roster gives to its key. An opening on a lane takes the lane's. A change of owner keeps it, and only a recovery officer or the operator changes it. An old account has none until the operator assigns one, and by default that is the custodian whose key owns it. The transition function can then check freezes, so that verifiers enforce them, and [500](500-a-custodian-controls-what-it-owns.md)'s cost goes.
2. **A record names the custodians of both parties as far as its shard knows them,** and a receipt carries the payer's. A page is then filtered without a lookup, alike on every member and for good.
3. **A token can name a custodian.** `kedge teller init` issues such a token. Tokens that exist name none and read everything, so the operator runs `init` again and revokes the old one. `init` says so when it appoints a second custodian.
4. **One function filters,** in the gateway's `Ask` and `Download`. HTTP and the `Ledger` service put their questions through those with the caller's token. It matches on every request with no default arm, so a new question cannot be forgotten. While the roster has one custodian, it passes everything.

| Question | What a custodian's token gets |
|---|---|
| An account, its statement, holds, keys, credit and evidence | The answer if the account is its own. The member has the account at hand, so there is no further round trip. |
| A foreign account, by number or name | A new reply with the number, the currency and whether it takes payments, which is all that a payer needs |
| An order, a delivery, or the request behind a record | The answer if either party is its own. The source shard does not know a remote payee's custodian, so a payee shows the ticket of its credit, and the source asks the destination. Only refunds need that. |
| The feed and events | Its own records, with their true places, and a cursor past the others |
| Expired holds and tills | Its own. Every custodian's tellers release their own. |
| Whether receipts have arrived, cuts, the map and the roster | Everything. They name no account. |
| Snapshots, receipts in flight, and lists of keys | A refusal, or for keys its own rows |

## What the teller must change

- A refund is [checked against the earlier refunds](../../crates/events/src/tally.rs) in its payer's history. The custodian that is refunded cannot read those, so the member must give the verdict.
- A [closing](../../crates/teller-server/src/closings.rs) reads shards' books and records to learn that all receipts have arrived. It needs a question that gives only the channels' counts.
- Names are unique across the ledger, so an opening shows that another custodian uses a name. Names need a custodian's prefix, or that stays a documented limit.

Verifiers, members and whoever reads the object store see everything, as they do now.
