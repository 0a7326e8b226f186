# 239. Money that lies in a till goes back by itself

**Problem.** An exchange or a change of limit that was cut short left money in a till until its caller sent it again ([172](172-tills.md)). After a restore not even that helped.

| Option | Why not, or why |
|---|---|
| Read each till's statement, and finish the abandoned requests | It is exact, but needs history and keys. A restored ledger has neither, so it would take a second mechanism. |
| Sweep a till whose nonce has stood still | At 1,000 exchanges a second over 4,096 buckets, no till is still for two minutes. |
| Fence a late attempt with a second key | That key's scope is the customer, whom a till does not know. |
| Put the till's nonce in the key of the payment in | On a busy till, a caller with a short timeout would bring new money at each retry, and never use it. |
| **Give back the least that a till has had in 25 looks, 5 s apart** | It needs only balances and names. All of a till's money is its source's, so a mistake loses nothing. |

These were reasoned, and only the last was built. Members list their tills that have money. The payee comes from a name that two members agree on.

**A late resend.** It must not count on money that has gone back, or it would be declined and use its key. So it takes an earlier payment in only if that is still on its way or under 30 s old, and reads the till's balance before it writes. Otherwise it brings the money anew. Clocks decide only that: a wrong one can delay money or, in a race, have an exchange declined.

**Deleted.** The 16 tries of the payment back, and the topping up of a short till. One try is enough now that something else finishes the job.

**On real processes,** in one run of a debug build at a load of 300 to 400: 16 callers sent 265 exchanges and changes of limit to a teller that was killed ten times, and resent none. Nine tills held 9,030. All was back after 262 s, and after 147 s on a ledger restored from a backup of that state. Then every request was sent again. None was declined, and the dealers and the float were right to the unit. Money that comes during a watch waits for the next, and another teller's payment can cost one more, so the manual says ten minutes.

**What it does not give.** A closed account takes no payment, so its money waits until it is open again. A dealer with just enough for one exchange gets `cannot_fund` for a resend that comes after 30 s and before the money is back.
