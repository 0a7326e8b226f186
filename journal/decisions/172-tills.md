# 172. Each request brings its own money to a till

**Problem.** A request debits only one bucket. An exchange also debits a dealer, and an overdraft a lender, who are nearly always in another.

| Option | Cost |
|---|---|
| A funded till for each currency in all 4,096 buckets | Idle money, setup for each currency, and a decline when two requests drain one till. That decline would use the caller's key. |
| Top a shared till up when it looks low | The same decline, in a race. |
| **The source pays in what this request needs, and gets back what it did not use** | One more credit before the request, so about twice the time. |

These were reasoned, and only the last was built. A till belongs to one source and one bucket, is opened at first use, and has its source's number in its name. So no token can spend another
dealer's money, and a statement can tell a credit line from a payment. The payments in and out have keys that are derived from the caller's key and digest. The simulator checks that every till ends empty.

If the source is short, the call is refused and its key stays free. Recording a decline would need a request that shows other amounts than the caller gave.

**What the simulator found.** In 3 of 96 storms a till was not empty at the end. An exchange had filled it, and was then refused because its payee had just been closed. The key stayed free, so nothing
ever evened the till up. A refusal now gives the money back, and a later attempt brings it anew.

**What real processes found.** With 24 callers, killed tellers and accounts that kept closing, 9 tills held money after 2,863 requests, though each was sent until it had an answer. Six were refused
exchanges, on a build without the mend above. In the others the payment back had failed, and it had only one key: the dealer was closed, or a racing change of limit had emptied the till. That payment
now has 16 tries, and a closed source is refused before it pays in. Two tills of 2,935 requests were then left, both because the dealer was closed within 0.1 s of paying in. Answering 503 until the till is
empty was passed over, since a dealer can be closed for good.

**What it does not give.** If a teller stops after the payment in, and the caller never sends the request again, the money stays in the source's till. Nothing sweeps it back. Two changes of one
account's limit that race can leave a till short for a moment, and another request at that till is then declined.

**Passed over.** Lending from the issuer when there is no float. It would work in `kedge dev` alone, since real tellers lack that key.
