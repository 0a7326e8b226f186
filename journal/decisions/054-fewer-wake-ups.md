# 054. Fewer wake-ups in a round of the log

## The problem

At 3,125 payments a second a shard, a member mostly sleeps and wakes. Over all five members, the core and network threads each woke
about 0.9 times a payment, and together they cost over 40% of all the CPU outside proofs. An append went from a follower's network thread
to its core, to the log's thread, to the core and to the network thread again. Each answer woke two threads on the leader.

```sh
kedge dev --dir /tmp/ledger --shards 2 --accounts 1250000 --proof-ms 1 --proof-segments 1 &
kedge bench --cluster /tmp/ledger/cluster.toml --workload peak --rate 6250 --seconds 12
```

CPU time and wake-ups are the differences in `/proc/PID/task/*/schedstat`. The machine was overloaded about three times over, so
the builds ran **side by side**, each with a ledger of its own. The figures compare builds and are no result.

## What was built, in 329823e

These files and behaviours are that commit's, and are no longer in the tree.

- **The core reads consensus connections itself** (`node/reactor.rs`). It sleeps in a tokio runtime of its own, and such a connection moves
  there after its handshake, and back while its messages average over 16 KiB. Tokio's timers are too coarse for rounds of 2 ms, so on Linux the core's deadline is a `timerfd`.
  The core looks at its sockets just before it takes their messages, so after a long step it has heard all that it would have heard before.
- **The core writes to colleagues itself, up to 16 KiB at a time** (`node/links/loan.rs`). Larger appends still go through the network thread, so a
  leader whose core is the limit does not also encrypt four copies of its log.

Dialling, handshakes and noticing a hang-up stay on the network thread, so a busy core makes nobody look dead.

| core and network threads, a payment, three runs | before | after |
|---|--:|--:|
| the leader, µs | 59; 64; 66 | 55; 59; 62 |
| four followers, µs | 75; 80; 83 | 65; 66; 70 |
| the leader, wake-ups | 0.63; 0.70; 0.70 | 0.45; 0.50; 0.51 |
| four followers, wake-ups | 1.05; 1.11; 1.11 | 0.53; 0.56; 0.58 |
| all threads of all nodes, µs | 318; 335; 338 | 308; 307; 318 |

A profile of a leader's core showed cache misses where we had expected hashing and allocation: in the hash table of unanswered requests, and
in the rings of actions and effects, which circled through all the memory that they had ever needed. The table is now a tree, and an empty ring
starts again at its beginning. At 8,000 a second a shard, that took the leader's core from 20.1, 21.8 and 19.1 µs to 19.9, 21.1 and 18.3. The table includes it.

**The price is more work on the core thread,** about 3% of a processor on the leader here. That is a loss where the core is the limit and other processors idle.
With `bulk` at 100,000 a second on one shard, the five cores went from 6.0, 6.1 and 7.1 µs a payment to 7.3, 6.8 and 8.2, and the network threads from 2.7, 2.4 and 3.3 to
2.0, 2.3 and 2.3. In the two of those runs that the machine could not keep up with, acknowledgements were slower. This has not been measured on a quiet machine.

## The decision

**It lost, and is out of the tree.** It saved about 5% of all CPU at the target's rate, where a member has plenty. It cost 550 lines, a second way for a message to be
read and written, and time on the core thread where that is scarce. The two changes for the cache stay.
It also had a bug: a fenced connection stayed open until the core next ran.

## What else was not kept, or not done

- **A current-thread runtime for the network thread,** to save the bookkeeping of work stealing. All threads cost 305, 307 and 317 µs with it, and 308, 307 and 318 without.
- **Reading every append on the core, however large.** It is simpler, but a follower could not then decrypt one while it executed the last.
- **Computing an order's size once.** Walking the encoder was under 2% of a leader's core.
- **Watching for receipts by range.** Receipts of different clients are interleaved in a channel, so a range fits only a client that has a shard to itself.
  A list of tickets would fit any, but needs partial answers. It was not built, and each receipt still has a watch of its own.

## Wrong guesses

We priced a wake-up by dividing a thread's CPU time by its wake-ups, and so expected to save most of the network thread's cost. Four in ten wake-ups went, and
about an eighth of the two threads' time. The rest is TCP and TLS, which cost as much on the core thread. Only fewer rounds can remove that.
