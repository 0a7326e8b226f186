# 088. The teller's loop is pure, and asks about thousands of payments at once

**Problem.** Exactly-once stopped at the API, where callers allocated nonces. Two replicas with ordinary retries made 410 payments for 400.
The client's pipeline, which does the retrying today, is not simulated. [070](070-idempotency-keys.md) has the rule for keys. This is its other half.

**Chosen.** `kedge-teller` does no I/O, and `kedge-teller-server` and the simulator drive the same code. They are two crates, so that the simulator needs no HTTP.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When is a lookup believed? | When two members give equal answers, for "used" too. | Believing one "used" saves a retry when a member lags, but lets one liar invent a payment. |
| Which two members? | The quickest, with the leader 10 ms behind, and a third sampled each second. | A timer that pardons a failed member costs a hedge each time that it ends. |
| Waiting for credits | One watch at the leader for up to 4,096 receipts, begun once their block is final. | A request for each receipt, as the exchange has. Watching from the acknowledgement would resend each ticket many times. |
| Finding the leader | A watch is answered within 250 ms, so it is also the heartbeat. After 350 ms of silence, colleagues are asked. | Statuses are large, and paced as reads. |
| Lanes | Picked at random, kept while they work, and left when another teller takes the nonce. | A row for each teller needs each to have a number, and then they are not identical. |
| Fairness | A payer with over 64 legs waiting gets a line of its own. That was not enough: see [091](091-busy-payers-give-way.md). | A line for every payer costs an allocation a payment. |

These were reasoned, and the other sides were not built. 4,000 payments reach their credits in at most 8 calls to nodes, which a test checks.

**What the simulator found.** With tellers in each of 100 storms, 47 failed at first, all in one way. Two tellers can sign the identical batch, with
the same lane, nonce, height and request. The leader gave both its outcome, so two callers were told `replayed: false`. No money moved twice. The leader's answer now
says which submission was proposed. One more seed failed because the new storm let the audit read a feed before its last block was final, and it now waits for that.

**Wrong guess.** A teller that had left a silent leader then asked that same member for its next lookup, since it had never been timed, and lost 150 ms. A unit test showed it.

**Not built.** A relay for a teller that reaches only followers.
