# 145. The clients of the teller

## The problem

Two replicas of a backend, with the nonce client and ordinary retries, made 410 payments for 400. The teller mends that in the ledger, but a caller
can still go wrong in three ways: it retries with a new key, it takes HTTP 200 for "paid", or it takes a refusal for "not paid" after an attempt
whose answer was lost.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| Generated or written | Generate both from `openapi.json`; write them | Written. A generator gives the types, and none of the three mends. CI generates a Go client to check the document. |
| One logic for blocking and async Python | Generate one from the other; run an event loop in a thread; generators of steps | Generators. A call yields requests and pauses, and each client has a loop of a dozen lines. A thread would not survive `fork`. |
| Endpoints | One for single payments and one for batches | Every payment goes as a batch, so there is one retry loop. The key is then in the body, where `fetch` neither trims it nor limits it to Latin-1. The teller's metrics count these calls as batches. |
| A call that only ever met 429, 503 or a closed port | `Refused`; `Unknown` | `Unknown`. Another replica may have sent the key, and the advice is the same: send it again. |
| A cancellation that finds a payment | Return it, as the nonce client does; raise | It raises `TooLate`, so a `cancel` that returns always means that nobody was paid. |
| Keys of a batch | Make them at each call; require them | Python makes a key when the request object is built. TypeScript's requests are plain objects, so it requires keys. Either way, sending the same batch again is safe. |
| JSON in TypeScript | `JSON.parse`; `lossless-json` | Amounts are strings, but metadata may hold 64-bit integers, which Node 20 rounds. |

TypeScript sends unknown fields on, and the teller refuses them. Dropping `idempotencyKey` as a misspelling of `key` would have made every retry a new
payment. The keys `.` and `..` are refused, since no URL can name them, and so they could not be read or cancelled.

## Go and not Java

OpenAPI Generator's own package on PyPI holds its jar. Its Go client needs only the standard library, so CI needs no further registry.

## What a payment costs the caller

Client CPU for each payment, over plain HTTP on loopback. One run each, on a loaded machine.

| | One at a time | Batches of 1,000 | Many calls at once |
|---|--:|--:|--:|
| Python, blocking | 1.5 ms | 51 µs | 3.3 ms on 64 threads |
| Python, async, one httpx pool | | | 8.2 ms at 100, 6.9 ms at 1,000 |
| Python, async, a stack of single connections | | | 1.7 ms at 100, 2.0 ms at 1,000 |
| TypeScript | 3.0 ms | 36 µs | 1.5 ms at 1,000 |

httpx's pool goes through all its connections for each request, so `AsyncTeller` keeps its own stack. The blocking client shares the nonce client's pool, which is
safe across `fork` and `close`.
