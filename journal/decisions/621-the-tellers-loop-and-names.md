# 621. The teller's loop, small ledgers, and calls by name

CPU is in µs for a payment with its reads. Every figure is one run, on a machine with a load of 40 to 150, so compare only neighbours.

## The loop is a quarter of a teller

With 4 shards at 18,800 a second, a teller took 105 µs: 80 in the threads that serve HTTP, 16 in the loop and 8 in its links. So the goal of a third of 1858dafc's cost cannot be met in the loop. Its profile was flat, and mostly cold trees and hash tables.

| Change | Setting | Before | After |
|---|---|--:|--:|
| Calls, lines and shards are found by position, and timeouts are not sorted | The loop, 4 shards at 18,800 | 12.6 | 10.3 |
| The loop and its links wake once a millisecond | Both, in the same setting. HTTP took 82 and 69, so most of this is noise. | 22.5 | 17.0 |
| Both, with [the new schedule](620-the-way-through-a-teller.md) | Both, 16 shards at 9,400, against 4a168be5 | 37.5 | 28.5 |

    scripts/cost.py --shards 16 --threads 3 --accounts 5000 --run '--rate 9400 --reads 1,1,0.01'

The nap took the loop from 2,900 wake-ups a second to 840. It adds up to a millisecond at each of four hops, so only a frugal teller takes it, whose loop acts every 2 ms anyway.

## Small ledgers

These ran side by side, with one shard at 4,700 a second, and a member that looks at its sockets every 8 ms. None was taken.

| Tellers | Change | Members | Balance p50 and p99, ms |
|--:|---|--:|--:|
| 1 | None | 108 | 15.8, 28 |
| | Read and look up at the leader | 104 | 15.7, 29 |
| | And hold answers at ticks of 4 ms | 105 | 15.7, 29 |
| | And double the ticks | 101 | 13.8, 27, but 15 to 16 in a second run |
| 16 | None | 154 | 17.8, 33 |
| | Read and look up at the leader | 148 | 16.6, 33 |
| | And double the ticks | 138 | 20.3, 39 |

Reading at the leader saves 4%, and loads the member that fills first. **Sixteen tellers still cost members 1.42 times what one does.** Ticks of 16 ms would make that 1.28, for 6 ms at a read's p99, which misses its own goal already.

Of a read's 15 ms, the tick is 2, the member's nap 3, its round 5, and the rest is the slower member and HTTP. Locking ticks to the member's looks would allow the longer ticks at today's waits. It needs a margin of about 2 ms, which is what it would save, so it was not built.

## Calls by name

`kedge bench --by-name 50000`, on two shards at 9,400 a second with reads:

| Accounts | Teller | Balance p50 and p99, ms | Credit p50 and p99, ms |
|---|--:|--:|--:|
| By number | 98 | 15, 34 | 336, 583 |
| By names that the teller knows | 103 | 17, 37 | 343, 585 |
| By name, through a teller that had just started | 113 | 23, 109 | 415, 724 |

An earlier pair, with 60,000 names, gave 81 and 118 µs for the first two rows, and a balance p99 of 31 and 121 ms. Its run began just after the accounts had been opened again.

A name that the teller does not know costs one more read before anything else. A teller remembers four million names, so with a billion accounts and even traffic that is the usual case. It was not timed with many shards.

## The ticket paths stay

`Topic::Deliveries` is the only way to wait for a receipt that is an exception, that is older than a restarted member's range, or whose leader is reached through a relay. `Topic::Arrivals` settles a check whenever two members' ranges differ.
