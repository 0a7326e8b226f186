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

**Still broken: D118.** A plain feed has the `cancelled` records of accounts in other currencies. That looked rare, until the long run showed that an import in such a currency makes three or four for each line.
They have no amount. The cure is one more kind of record, as for openings.

**What was wrong in the check.** Its large bucket had a number that `kedge dev` now gives to a lane, and took the true answer `taken` for a loss. It now passes over that number.
The upgrade's story had tellers on old nodes, which cannot appoint their officers, so now only a wallet pays while the nodes change. A first version waited for one more block of an idle shard, which never comes.
The story of a stranger's order failed, because any signer is now told `conflict` for a used nonce: it may be a former owner. The story now takes that only with another order's record, and also offers free nonces.
With eviction and tables of 64 KiB, a member indexed eight stored blocks a second, since it pauses whenever its table is full. That run was stopped, and eviction now has a run of its own with larger tables.

**Verdicts,** on debug builds at load averages of 80 to 470: [d3fc5f0c](../runs/results/promises-d3fc5f0c.txt), [the rest of its second half](../runs/results/promises-1e0fd9f7.txt), and [keys and the market](../runs/results/keyed-1e0fd9f7.txt).
In `messages_are_altered`, at a load of 200 to 460, the main shard had no leader for five minutes while its links were forged, and the run gave up (B17). At a load of about 100 the unchanged story passed in 21 s. Load is the likely cause, and that is not shown.
