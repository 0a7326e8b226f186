# Webhooks: no queue but the ledger, and no event is dropped

**Problem.** Deliver the stream to HTTP endpoints at least once, with bounded retries, where a dead consumer costs nothing.

| Choice | Options | Why |
|---|---|---|
| Where events wait | A queue on the relay's disk, or the ledger's history | History is already durable and ordered. An endpoint's state is one line, and its memory one batch of 1,024 events. |
| After the last retry | Drop the event into a dead-letter file, or disable the endpoint | With a dead endpoint, the first would move every event into that file, three days apart. The second is what the specification recommends, and loses nothing. One event that a receiver always refuses does stop its endpoint, until the receiver is mended or the operator edits the cursor. |
| Order | One at a time, or side by side | One at a time is 20 events a second at a round trip of 50 ms. Sixteen lanes by account keep each account's order. A debit can then arrive after its credit, so `concurrency = 1` stays. |
| Longest pause | The specification's example reaches 24 hours | That suits independent messages. Here later events wait, so it is 5 minutes. |
| What the relay reads | A teller, or the nodes | With the nodes it needs only a token that can read, and no teller spends a thread on it. |

**What failed.** The first draft signed with the `standardwebhooks` crate. That depends on `ed25519-dalek`, whose features reach the curve library that the ledger's own signatures use. The signature is now one HMAC by `ring`. The tests verify it with the convention's Python library, which is a better check than the same code on both sides.

Asymmetric signatures, and the challenge that verifies an endpoint, are not built.
