# 210. Holds, refunds and events in the clients, the example and the console

## The clients

| Question | Options | Choice |
|---|---|---|
| "Everything" in a capture or a refund | An absent amount, as in HTTP; a word | The word `"all"`, and the amount is required. `order.get("amount")` that gives `None` would otherwise refund the whole leg. |
| A string as an account | Digits are a number; only `@name` | Only `@name`. A customer's name can be `"17"`, and as a number it would pay a stranger. |
| Following events | Server-sent events; pages, polled each 100 ms | Pages. A page is what a caller saves with its cursor, and it reuses the retries of every other read, for both Python clients. The cost is up to 100 ms. |
| A declined hold or update | A result type for each call; one rule | Every 402 is a transfer, so it becomes a problem that carries it. One class then says what all attempts at any write add up to. |

The tests lose the first outcome of every write, so each call is checked as a retry.

## The example

The shop needed SQLite, 124 lines and 17 tests to charge once by nonce. The marketplace keeps an order in its hold's metadata, and finds it by its key. So an order
must end within the key's seven days, and a return goes by the sale's id, which lasts. The released shop still runs against today's client in `testing/frozen`.

## Readers' places

A fixed share, such as 64 of 256, lets four tokens shut everybody out. A token now gets a place only while it has fewer than are free. One gets 128, and it takes nine to fill a teller.

## The console

The ledger has only a name's hash, so the console shows a name only when it was searched for. Looking a key up needed a `pay` token, which nobody should put in a browser. A
`read` token may now look up one key at a time, in the readers' room. It could already read every record that has a key's hash.

## What failed

- The first check of the workload `marketplace` failed for 58 accounts. "At rest" was judged by the plain feed and by the headers' sums, and both leave other currencies out. So the
  check began before its funding was anchored. It now reads the whole feed, and counts receipts.
- A wrong guess: that a declined request is a line of its payer's statement. It is not, so the console shows it only under its key.
