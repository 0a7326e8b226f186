# 560. A teller's thread owns its connections

At 1858dafc each call was a task on a shared runtime, with a message to the loop and one back. Now each serving thread has a runtime of its own. The usual calls of HTTP/2 are futures inside their connection's task, and the thread swaps one vector each way with the loop in each pass.

**With eight threads, the teller's CPU fell to between 0.6 and 0.75 of the release's here. The goal was a third.**

All figures are µs of the teller's CPU for a payment with `--reads 1,1,0.01`, from `scripts/cost.py`, with one generator for both builds. Each is **one run**, of a build without link-time optimisation, on 24 of 32 cores while the load average was 50 to 130. Repeats differed by up to 20%. A busy machine makes calls arrive in bursts, which flatters the release: on quiet cores, with the old generator, it took 310.

## The floor

A spike on `h2` with no checks took 10 µs a call with 16 at once, and 33 alone. With the loop's 6 µs in bulk, that is about 40 for a payment and its two reads.

## What was measured

| Four shards | Threads | Serving threads | Loop and links | All |
|---|--:|--:|--:|--:|
| 1858dafc, 18,800 a second | 8 | | | 160 |
| With a nap in the loop, and no threads for links | 8 | 75 | 16 | 96 |
| The same | 2 | 54 | 15 | 72 |
| 1858dafc again, in turn with the next row | 8 | | | 181, 202 |
| As kept, with threads for links | 8 | 103, 91 | 28, 26 | 137, 122 |
| As kept, 62,500 a second | 7 | 63 | 14 | 81 |

The rest, 3 to 6 µs, is the gRPC client that reads the 1% of statements: about half a millisecond a page.

| Change, by itself | Before | After |
|---|--:|--:|
| Threads that own connections, while the loop still made gRPC calls. One shard, 4,700 a second, one thread. | 142, read p99 383 ms | 143, read p99 58 ms |
| Futures of 1.1 KB in place of about 5. Serving threads at 56,000 a second. | 66, 73 | 52, 59, 65 |
| The same at 18,800 a second | 90 | 82, 89, 92 |
| Waking every 2 ms in place of 1. Not kept. | 96, read p50 16 ms | 90, 19 ms |
| The loop naps too. Not kept, since reads are the tighter goal. | 118, read p50 15 ms | 105, 17 ms |
| Links on a thread of their own. The loop's thread, with 16 shards at 40,000 a second. | 15.0, read p99 257 ms | 12.3, 97 ms |
| Links on the shared runtime instead. Not kept. | 15.0 | 13.7, 216 ms |
| A gap between a connection's writes. Segments to callers a payment, with 16 shards and 64 connections. | 2.5, read p50 18 ms | 1.8 and 2.1, 24 ms or more |
| `TCP_QUICKACK` off after each read, with 1,024 connections. Not kept. | 3.15 segments | 3.09 |

The gap was measured with a threshold of 12,000 writes a second. It is now 20,000, so that it costs reads nothing until packets are short. It cannot help quiet connections: 1,024 of them took 113 µs in the serving threads, where 32 took 87. The 1 ms nap, and the slices of a block's answers, were not measured alone.

## One set of checks

The spike had handlers of its own. A second copy of the rules for names, resends, custodians and rebuilt shards would drift, so both paths call the same handlers through one function, `http::answer`. Only the router and the runtime's task are skipped. A call still has a boxed future, and a `oneshot` that is filled on its own thread. `testing/web/test_both_paths.py` compares the answers.

## Is the loop the limit?

Nearly. With its links it took 13 to 15 µs a payment, which is 0.75 of a core at 56,000 a second on four shards, and the links' part grows with the shards. So four serving threads now get one thread for links. The loop alone takes 10 to 12 µs, and so ends at about 85,000 a second. One teller of seven threads carried 62,500 a second on 5.1 cores, with its loop at 0.65 of a core and a read p99 of 48 ms. Nothing was run with 64 shards at that rate. Several loops in one teller would multiply its links, as more tellers do.

## Wrong guesses

- **That tasks and channels were the cost.** Taking them out saved nothing on one thread of a busy machine. It mended the tail, and made [shedding](561-shedding-connections.md) possible.
- **That shared counters and locks would keep threads from scaling.** They are about 5% of the profile with seven threads. More threads cost more because each sleeps more, and wakes with cold caches.
- **That bare ACKs were many.** Three calls took 3.15 segments.

## What stands in the way

Threads that are lightly loaded cost most: at 18,800 a second, two took 54 µs where eight took 75, and threads for links add about 6. Filling one thread before the next would need connections that can move, and was not tried.

The profile of a serving thread is flat, and is mostly cache misses: no function has over 8%, and that one is `memmove`. With callees, `h2` takes 34% to read and write frames, and about 10% more to queue answers. The handlers take 37%, of which the token is 2% and JSON about 5%. Getting to 40 µs needs an HTTP/2 server that parses into borrowed bytes, and no well-kept library does. Writing one for the port that faces callers was not thought worth a third of a teller's CPU.
