# 460. A closing is reported as final only once exchanges' legs are in

**Problem.** A closed account takes the leg of an exchange that had begun ([351](351-binding-receipts.md)). With one shard's proofs stalled, a closing was answered as final with a balance of 5, and the account then had 10 ([TK4](../bugs/tk4-a-closed-account-takes-an-exchanges-leg.md)).

Two things can be late. A leg may be debited and still on its way, which every shard's books show. Or a teller may have seen the payee open and not yet have written, which nothing shows.

**Decision.** The account is closed at once, as before. Only the report waits.

1. Each attempt at an exchange has a deadline of three seconds, which is set before the teller's last look at the payees.
2. Once a closing is final, a teller waits four seconds, takes a cut with all that is acknowledged, and waits until all that was sent by then is received and final. It repeats the last part for each move that a receipt may have to follow.
3. Until then the account reads as `closing`, and a call at `final` gets 504.

A missed deadline would be a decline, and would use the caller's key only because a leader was slow. So a leader skips an exchange that is late by up to a minute, with the verdict that it already has for closings. The teller then looks again and makes a new attempt. An exchange that is past its caller's own deadline is signed with one of long ago, and so is declined.

Only this was built. The others were reasoned.

| Option | Why not |
|---|---|
| A state `closing` in the account, and a second step that ends it | The event would then be exact too. But it takes a new step, new terms and an index for whoever finishes abandoned closings. |
| Mark the account, drain, and close last | No account could be closed while any shard is down. |
| Fence exchanges by block height, with no clock | A closing would have to write to every shard, and frequent closings would starve exchanges. |
| Wait only while some till has money | Money in a till is fungible, so a late attempt can spend another's. And a busy ledger's tills are never empty. |
| A deadline of a minute, with no skipping | Every closing would outlast a call's default timeout. |

**Cost.** A closing at `final` takes about four seconds more, and cannot be reported while any shard is down. A ledger with one currency has no exchanges, and does not wait.

**Later.** [515](515-a-fence-for-exchanges.md) replaced the deadline and the four seconds, since both trusted clocks.

**What it rested on.** Tellers must agree on the time to within a second, and [the wait goes by each shard's clocks too](490-trying-to-break-the-answers.md). If a shard's time is over three seconds ahead, that shard makes no exchanges. The event `account.closed` still marks the start of the wait. A custodian that signs its own two-legged request can leave the deadline out.

**A wrong guess.** The wait was first to be counted from the closing's own time. But a piece is stamped before it commits, and with slow disks an exchange can see the account open well after that stamp. So it is counted from when the teller has seen the closing final, unless that is over a minute old.
