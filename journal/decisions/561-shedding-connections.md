# 561. An overloaded teller sheds connections

[294](294-a-starved-teller.md) left a starved teller collapsing, and a burst of batches could outlast its callers. There are two limits, and each now has one rule.

| What is short | Rule | Code |
|---|---|---|
| The teller's CPU | Connections are read in turns, 2 ms in each pass. One whose calls have lain unread for 1 s, or 250 ms in a standing line, is shed. | `teller-server/intake.rs` |
| A shard | A shard's backlog holds what the shard has lately taken in 2 s. The rest gets 429. | `teller/backlog.rs` |

The ration of bytes and `is_strained` are gone, for HTTP/1.1 too. Reads give way first: once the line has stood for 500 ms, a read that has waited 100 ms gets 429.

## Why connections

Refusing a single call still costs its read, its headers and a write. At five times the capacity, that leaves little for the rest: a spike that refused calls paid a tenth of what one that shed connections did.

That spike parked an eighth of the connections whenever passes were long, and shed up to a quarter too much. Here a connection is judged when its turn comes, by its own wait, and only if another waits too. So the line never runs dry, nothing needs tuning, and a lone connection is never shed. Its 1,024 streams bound its backlog.

`h2` names the last call that it took only once the caller has answered a ping, and that answer lies behind the backlog. Not reading would also stall open calls, which need window updates. So a sieve under the library drops the frames of new calls undecoded, and lets the rest through. The price is that a shed connection's open calls lose any trailers, and time out.

New connections take one turn together, eight at a time while the thread is behind. So accepting slows down by itself as the line grows.

## The teller's CPU

`scripts/overload.py --cpu-share 0.2 --seconds 11`: one thread, stopped for 80 ms in each 100, with the bench's retries and reads. Each cell is payments answered 200 a second, in **one run** at a load average of 150 to 230. Capacity is what was paid when slightly more was offered.

| Callers | Capacity | About 3 times | About 5 times |
|---|--:|--:|--:|
| HTTP/2, 64 connections or more | 1,740 | 2,210 | 1,870 |
| HAProxy, HTTP/2 to the teller | 1,720 | 2,380 | 2,110 |
| HAProxy, HTTP/1.1, `maxconn 2000` | 940 | 1,920 | 2,190 |
| nginx, `max_conns=2000` | 1,090 | 2,360 | 1,450 |
| HAProxy, HTTP/1.1, no limit | 940 | **590** | **570** |
| nginx, no limit | 920 | 1,370 | 820, with seconds of none |

Those runs refused no reads. **The guess that refusing one would save too little was wrong,** and it broke the promise that reads are shed first. With that rule, at a load average of 90:

| Callers | Offered, and paid |
|---|---|
| HTTP/2 | 1,500 and 1,510, with an eighth of the reads refused and nothing shed. 2,500 and 2,260. 6,000 and 3,810. 10,000 and 3,660. |
| nginx, `max_conns=2000` | 1,500 and 1,480. 3,000 and 2,320. 5,000 and 1,980. |

The quieter machine has a part in that gain. All other runs on this page are from before the rule.

The first table's last two rows were offered nearer five and eight times. Rates above the capacity are real but flattering: the bench resends payments and not reads, so the mix gets lighter.

**A proxy that speaks HTTP/1.1 with no limit misses the goal of 85%.** HAProxy opened a connection for every waiting call, filled the teller's listen queue, ran short of its 20,000 descriptors, and closed the idle connections that it should have used again. It took a whole core, and the teller was idle for a quarter of its time. The manual now asks for a limit.

After 20 s at five times the capacity, with steady callers at half of it, their backlog was paid in 10 s, and waits were normal at once. It averaged 3,010 a second, and never fell under 1,300.

**The release did not collapse in the same run.** It averaged 2,230, with single seconds of 65 and 264, and recovered as soon. The generator is now cheaper, and sends less to a connection that is full.

It does collapse with a tenth of a core. Offered 12,000 payments a second that wait only for their acknowledgement, the release executed 217 a second, and the new build 3,013. They ran side by side, once, each with its own generator.

With a whole core, the teller paid 8,300 a second of 10,000, 10,800 of 14,000, 10,000 of 36,000 and 24,900 of 60,000. So a slight overload is the worst: connections are shed and opened again, and calls do not yet come in batches. That core had paid 9,500 a second just before it began to shed.

## A shard

Batches at half of the capacity, and three times the capacity for 20 s, on two shards that share three cores. The capacity was about 58,000 a second, and varied with the machine.

```sh
scripts/overload.py --dev '--shards 2 --proof-ms 20' --bench '--workload bulk' --threads 2 \
    --steady 28000 --burst 145000 --seconds 20 --after-seconds 45 --teller-cpus 0,1 --other-cpus 2-4 --caller-cpus 5-7
```

| | 1858dafc | Now |
|---|--:|--:|
| Paid a second in the burst | 66,700 | 47,600 |
| Answers that ran out of time, for each 100 paid | 15 | 2 |
| Waits were normal, after the burst | 37 s | 27 s |

The two ran side by side, once, on cores whose speed differed. In an earlier pair, with steady callers at 70% and the generator on the ledger's cores, both paid 35,000 a second in the burst. The new build then recovered in 37 s, and the release had not after 45. With the generator on cores of its own and steady callers at 70%, the new build had not recovered after 40 s either.

**So 85% of the capacity, and recovery within 10 s of the backlog, are not shown for batches.** The backlog needed about 16 s. The rule bounds the wait for an acknowledgement, but a shard that is short of CPU acknowledges more than it can finalise: payments still waited 5 to 8 s for ten seconds after the queue before them had gone. That queue is the leader's to bound.

Large batches and busy payers have a line of their own, or one payer's burst would have had every other payer of its shard refused.

## What it cannot see

Calls that are lost or delayed before they reach the socket, as when a machine runs out of packets. A new connection also waits in the listen queue with no word, and a probe on one can take seconds.
