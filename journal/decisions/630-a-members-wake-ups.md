# 630. A member's wake-ups

## The problem

In [611](611-what-the-links-and-rounds-gained.md) a busy shard cost about a core however low its rate, and nobody had profiled that. The goal was 140 µs at nodes for a payment with its reads, from 239 to 269.

    scripts/cost.py --shards S --tellers T --run '--rate R --reads 1,1,0.01'

CPU is in µs a payment over all members. Profiles are from `perf record -e cpu-clock --call-graph dwarf`, and counts from the tracepoints `raw_syscalls:sys_enter` and `sched:sched_switch`.
Unless a table says otherwise, runs were on 32 virtual Xeon cores with IFMA **at a load of 35 to 110 from other work,** with incremental builds, once each, and side by side in network namespaces. Every payment was credited, and every balance was right.

## The floor, and what was there

For one shard at 4,700 payments a second with one teller, in a second:

| | Needed | At 4a168be5 | The needed ones, ms (computed) |
|---|--:|--:|--:|
| Packets for the log, every 16 ms | 500 | 530 | 14 |
| Packets for reads, every 8 ms, round a ring of three | 500 | about 880 | 14 |
| Probes, heartbeats, proving | about 150 | about 700 | 4 |
| Frames from and to the teller, at three members | 750 | 1,700 | 10 |
| Syncs | 312 | 330 | 6 |
| Signatures checked | 625 | about 600 | 31 |
| What grows with payments, at the 30 µs of batches | | | 141 |
| Sleeps of all threads | about 2,500 | 8,300 | |
| **CPU, ms** | | **700** | **220** |

The floor takes 14 µs for each end of a packet, which is what one costs in a burst. It is 47 µs a payment. **A packet between members really costs about 75 µs, and a wake-up of the core 85,** since each finds cold caches and page tables. No symbol had over 4% of a profile.

| Of the core thread | Share |
|---|--:|
| Sockets and TLS | 26% |
| Finding that nothing else is due | 23% |
| Executing, checking and answering | 18% |
| The driver's loop, and its channels | 12% |
| Sleeping and waking | 8% |
| Raft, and taking events | 8% |

With eight tellers at 1,250 a second, a reader's core slept 1,300 times a second and its links' thread 970 times. Those two threads were 70% of a shard.

## What was built, and what each gained

| Change | Shards, tellers, rate | Before | After |
|---|---|--:|--:|
| Most turns look only at the log and the reads (`host/agenda.rs`). This is the core thread. | 1, 1, 4,700 | 62.5; 86.4 | 55.8; 79.7 |
| Tellers' frames are read once a round, and patient inputs wake nobody. These are all threads. | 1, 1, 4,700 | 177; 127 | 175; 124 |
| Both | 2, 8, 2,500 | 650 | 554 |
| Both, with others' changes since | 2, 8, 2,500 | 783 | 642 |

A release build with a switch for each then ran on another machine, with 32 EPYC cores and no IFMA, three times in turn with 4a168be5.
**Its host was crowded in five of the six runs,** which waited 56 to 464 CPU seconds for it. The last run of the new build waited for 1, and the last of the old for 56. It also had others' changes to the index and the store, which took about 10 µs off. Ledgers side by side had four or six cores each.

| Row of 611 | Members at 4a168be5 | Members, new | Core and links' thread, old and new, last run | Worst shard's credit p99, ms, old and new |
|---|---|---|---|---|
| A | 278, 251, 243 | 226, 213, 186 | 146, 111 | 605, 576, 567; 576, 574, 562 |
| B | 139, 146, 146 | 141, 140, 129 | 76, 66 | 3,117, 1,838, 1,060; 2,136, 1,439, 1,216 |
| D | 319, 355, 354 | 319, 307, 259 | 229, 165 | 1,727, 892, 898; 974, 689, 563 |
| E | 1,277, 811, 978 | 702, 874, 876 | 698, 614 | 5,091, 2,748, 1,134; 3,437, 2,484, 834 |

| One switch off, last run | 2 shards, 1 teller, 9,400 a second | 2 shards, 8 tellers, 2,500 a second |
|---|--:|--:|
| None | 176 | 792 |
| Short turns | 187 | |
| Reading frames once a round | 184 | 967 |
| Patient inputs, and answers that wait for the round | 180 | |
| All of them | | 1,015 |

**The goal is missed.** Nodes took 211 µs in the quiet run of row A, of which main members took 25. Row E's credits took 0.83 s, and its reads 420 ms.

## What failed, or was not built

| Option | Result |
|---|---|
| Keeping the calls that come while answers are written until the next intake (commit "Keep the calls that come in a broken nap until its end") | 642 to 620 with eight tellers in one run of three, unclear in the other two, and nothing with one. Taken out. |
| Huge pages for the heap (`MIMALLOC_ALLOW_THP=2`) | 160 to 150 and 145, and 176 to 161 on the other machine. They cost a small member 70 MiB of a budget of 400 MB, so only large nodes take them. |
| Huge pages for the code as well, by moving its segment to a boundary of 2 MiB | Another 8% of the core thread, and 20% of a main member's. It needs the page cache to hold the program in huge pages, which depends on the kernel and on how the file was copied. Not built. |
| Thin link-time optimisation | 176 to 174. |
| Remembering checked main blocks | With 20 shards, the leaders' checks of bundles were 1% of all core threads. Not built. |
| Confirming reads round a ring, or between the two readers | It saves 250 to 375 of 2,300 packets, or about 4% (computed), for new messages under rule 7. Not built. |

## Wrong guesses

- **That a member's deadline named all its time-outs.** A leader's empty answer to a pull had relied on the turns that probes happened to cause. With short turns it came up to 250 ms late, and a simulated test of lost answers failed. Now any turn looks at a part that has been left for 25 ms.
- **That tokio's `on_thread_park` could keep the sockets unread.** The runtime polls them after every call of it. So frames that come during a round are read with its answers.
- **That reading frames once a round would halve the links' thread.** It saved a third with eight tellers and a tenth with one. Most of a frame's 45 µs is the kernel and TLS, so only fewer frames help.

## What stands in the way

With 20 shards at 400 payments a second each, a shard still took 0.42 of a core, and its members sent each other 2,300 packets a second. At 75 µs those are two fifths of it, and tellers' frames a seventh.
Reads make 875 of those packets, and cannot be rarer if a read is to take 25 ms. The log makes 500, and probes for the choice of a leader 400.

So what is left is the price of running cold, and each remedy is worth 2 to 8%: huge pages, probes between followers that are rarer, heartbeats that ride on appends, and a teller that sends one frame just before each intake.
Laying the hot code out together by a profile is the one large remedy that was not tried.
