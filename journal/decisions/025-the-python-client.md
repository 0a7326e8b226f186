# 025. The Python client

## The problem

A client can pay twice with no fault in the ledger: by calling a payment refused when one attempt may have
got through, or by giving its nonce to another. These choices were argued, and not measured.

| Question | Chosen | Instead of |
|---|---|---|
| Who remembers an unknown attempt? | The signed `Submission`, from just before it is sent | The retry loop. A second call would then say "refused" of an order that may yet land. |
| Where does a nonce come from? | The ledger, for each payment, under the wallet's lock | A counter, which saves a round trip. But once it is stale, a transfer just like an earlier one looks paid and is not. |
| The payment after an unknown one? | Sees that one through first | Taking the same nonce, with the same danger, or the next, which may wait for ever. |
| The deadline? | Each attempt runs in a thread that can be left behind | httpx's timeouts alone, which limit each read but not the call. |
| The feed? | Pages, read again every 100 ms | Server-sent events, which are quicker, but would need retries and deadlines of their own. |

So a wallet acknowledges one payment at a time, at two round trips each. Volume is for signed batches.

## What the guide left out

The table of signing bytes was right. The guide did not say what a key file holds, which kind of Ed25519 is
meant, who signs openings, how a missing reference is signed, or where `authority` is looked for. Nor did its part
on HTTP warn that a 200 can fall short of `wait_for`. It now does.
