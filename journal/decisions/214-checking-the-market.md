# 214. Check the new kinds of deal from outside

**Problem.** Names, currencies, holds, refunds, controls, the import, events and the object store had been checked only by their authors. And all three quick checks had gone red.

| Option | For and against |
|---|---|
| Judge from the feeds alone | A `changed` record does not say what changed, and no record shows metadata. |
| Judge from the events alone | A stream that drops an event would excuse the fault that it hides. |
| **Both** | The feeds at level 2 give the books. Each account's events must make the same changes at the same heights, and then also give its flags, limits and holds. |

The market runs beside the keyed callers, on their ledger and under their faults. Their books still come from the plain feeds, so they stand for a reader that knows one currency.
Each deal has its own references, and its key as metadata. Its 32 lies and the 21 earlier ones are judged in four processes.

**What it found.**

| Fault | Fix | Passed over |
|---|---|---|
| A plain feed had `opened` for accounts in other currencies, whose balances its reader was then refused. | The record `OpenedIn` has the currency. That also deleted the guesswork in the reader of events. | Looking each account up would make one shard's feed depend on another shard. |
| An ended hold's account was dealt again in another currency. Readers take an account's present currency for its past balances. Found by reading. | Leaders reuse it only in its own currency. | |
| A read said `in_flight` after `credited`, once the payee's shard had been silent for a second. | A read fails with 503. A retry that waits only for acknowledgement still learns of its debit. | The manual had admitted it, which is no fix. |
| Of two racing changes of a limit, one was declined for lack of funds with 10^9 in the float. In 70 s, four tills were left with money. | A change brings its whole new limit to the till, if the float has that, and so is never short. | Always bringing it would keep a dry float from lowering a limit. |

A plain feed still has a cancellation by nonce of an account in another currency, and gaps in its tickets. Neither has an amount.

**What was wrong in the check.** Its large bucket had a number that `kedge dev` now gives to a lane, and took the true answer `taken` for a loss. It now passes over that number.
The upgrade's story had tellers on old nodes, which cannot appoint their officers, so now only a wallet pays while the nodes change. A first version waited for one more block of an idle shard, which never comes.
