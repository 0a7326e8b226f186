# 663. The clients spend less on HTTP

## The problem

One Python process made under 800 payments a second, and one TypeScript process about 1,100. Most of the time went to the HTTP libraries, not to our code.

## The decision

Python speaks to tellers over its own pool of connections, with `httptools` as the parser. It no longer starts a thread for each attempt. TypeScript uses `node:http`, and the global `fetch` only if a program passes it. The cost is that we now keep a small connection pool in Python, and that a global dispatcher no longer affects the TypeScript client.

Python also follows a spare that has been seated, with no new file. It asks a listed node for `GET /v1/spares`. So one other listed node must answer, and a custom transport does without.

## What it gave

From `scripts/calls.py clients`, one run of each build on a heavily loaded machine:

| Client | Goal | 1858dafc | Now |
|---|---|---|---|
| Python, asyncio | 2,500/s | 768/s, 1,182 µs | 2,738/s, 212 µs |
| Python, threads | 2,500/s | 356/s, 1,905 µs | 2,490/s, 365 µs |
| TypeScript | 4,000/s | 1,126/s, 719 µs | 2,592/s, 192 µs |

The times are the client's CPU for a payment. TypeScript's would allow about 5,200 a second on a core of its own, but we have not seen that.
