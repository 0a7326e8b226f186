# 500. One of several custodians controls only what it owns

[352](352-whose-account-it-is.md) kept a custodian away from accounts that another custodian's key owns. It left every account whose owner signs for itself open to all of them ([U25](../bugs/u25-custodians-freeze-each-other.md)). A test on real processes showed it for an account that was opened for a customer's key, one that was given to a customer, and one that the operator opened.

Reading the rule showed a second way in. An account that did not exist yet was protected only if the leader had dealt its number. So a freeze that followed the operator's opening into the log went through, whoever the owner was.

| Option | Why, or why not |
|---|---|
| Each account names its custodian | It is the only way to let a custodian freeze its own customer and no other. But it changes every account's format and evidence, and the accounts that exist would still need one of the rules below. [Reads need it too](501-keeping-reads-apart.md), so it should come once, for both. |
| Find the opening in history, and take its lane's owner | The leader cannot read the disk while it admits a batch. History is pruned and a restore drops it, so a right would lapse unseen. |
| The oldest custodian keeps the accounts that nobody holds | It could still freeze the customers of every later one. |
| Tell the custodian from the number that was dealt | That hides a fact in a number, and protects no account that exists. |
| **While a bucket has several custodians, each controls only what its key owns** | It needs no format and no step of the operator's, and it covers old accounts. The rules for issuers and for dealt numbers become cases of it, and are gone. |

The leader still marks the request with the verdict of level 4, so old members and old tellers understand it. A ledger with one custodian is as it was, and a payment does no more work.

## Cost

Where there are several custodians, only a recovery officer can freeze, close, thaw or reopen an account whose owner signs for itself. That includes one that a custodian froze earlier. A number that has no account gets `not_owner` there, like any other that the custodian does not own.

A leader of 1858dafc keeps the old rule, so the new one holds once every member of the shard is upgraded.

## A wrong guess

A change that gives an account away and freezes it seemed to be at risk: its second attempt is barred, since the account is no longer the custodian's. But members already turn that verdict into "repeated" if the key was used meanwhile, so the teller finds the first outcome.
