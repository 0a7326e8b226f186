# 551. The core drives its own links, and what is left

## The problem

After [550](550-reads-keep-the-logs-pace.md), a follower's round still woke `peers`, the core, the log's thread, the core and `peers`, and then `check` and the core again.
[054](054-fewer-wake-ups.md) had tried this cure, and dropped it: 5% for 550 lines, a second way to read and write, and a busier core under batches.

## What was built

The links' runtime has one thread, and tokio lets any thread drive such a runtime. So a calm core runs its turns as that runtime's main future, and a core that uses over 60% of a processor lets `peers` drive it again.
The links have no second path. A calm core also checks up to 16 KiB of entries itself. Tokio's timers are up to 2 ms late, so the core's deadline is a `timerfd`.

The runs are those of 550, two of each, side by side, with appends 8 ms apart and a load of 100:

| | Members, µs a payment | `core`, `peers` and `check` | Wake-ups a payment |
|---|--:|--:|--:|
| Neither | 202, 203 | 95, 95 | 3.7 |
| The core drives the links | 196, 199 | 90, 90 | |
| And checks small batches | 195, 196 | 88, 88 | 2.4 |

Wake-ups are from runs in turn, at a load of 40 to 60. There the gain was about 12 µs, and a follower's reads were 1.5 ms quicker at the median.
**So this gains 4 to 6%, as it did before.** It is kept since it is now a third of the code, and leaves batches alone.

Each message had also polled four watches and a TLS read, set a timer and made a `setsockopt`. That was changed at the same time, and not timed alone.

## Where the core's time is

One profile with call graphs, of 92 µs:

| | µs |
|---|--:|
| Executing, checking and answering | 19 |
| Finding that nothing else is due, in about 7,000 turns a second for each shard | 28 |
| Raft and read rounds | 6 |
| Sockets and TLS | 22 |
| Sleeping and waking | 8 |
| The driver's own loop | 9 |

No function has over 4%. A turn with nothing to do takes 7 µs when it is warm, and 20 when it is cold.

| Not built | Estimate from that profile |
|---|---|
| Skipping `advance` after messages that concern only Raft | 4 µs, for a second path that low loads would never test |
| The core syncs the log itself | 10 µs, and a disk that hangs would stop heartbeats |
| One connection for both directions | A quarter of the packets, which are bare acknowledgements, and a new handshake |

## Many shards

With 32 shards at 200 payments a second each, a shard's cores took 200 ms a second. Channels were 14 of those, and the followers' checks of their signatures 14 more. The rest was rounds.
So 64 shards should add about 6 µs a payment at 9,400 a second. A leader searched every channel's queue at every turn, which was 2% of all cores' time at 32 shards, and now does so once for each entry.
Remembering checked main blocks would save a leader 2 µs at most, and was not built.

## What stands in the way

About 75 µs a payment are outside all this: hashing 13, the archive and its index 16, reading the store back 14, witnesses 9, and the main shard 22 with only two shards to share it.
Each member does each of those as a check, or to have its own copy. A quarter of 1858dafc is 145 to 160.
