# 451. Keys that a proxy cannot change

**Problem.** A key paid by header, and was read and cancelled by path. Behind nginx, `/q8Zr1tV` paid, and its cancellation reached the teller as that of `q8Zr1tV`, which answered `cancelled`. A caller would then pay again. `order-7/capture` could be neither read nor cancelled.

The teller cannot tell a changed path from the true path of another key. So no check on the path alone can work.

| Option | Why, or why not |
|---|---|
| Repeat the key in the answer | The other key has been cancelled by then. |
| Take the key from `Idempotency-Key` on those calls too | Middleware adds that header to every POST with a value of its own. An older teller would ignore it and act on the path. |
| Use a payment's tidied key as its second key | `/a` and `a` would then block each other, which is the same fault. |
| Put the key in the query | A `+` that is not escaped becomes a space, and Base64 has them. |
| Remove the calls by path | It breaks every program that follows the manual, with or without a proxy. |
| **Calls with the account and key in the body** | Built. No proxy changes a body, and an older teller refuses the route. The clients use these. |
| **The path takes decoded slashes, and new writes refuse keys that tidying changes** | Built, for callers that go on using paths. |

**Cost.** About one standard Base64 key in fifty begins with `/` or has `//`, and now gets 400 before it pays. Such a key that is already used still replays. A proxy that decodes twice or folds case can still change a path, and only the calls with a body are safe there.
