# 294. A starved teller

At [full size](274-the-full-size-run.md), a teller that lost 57% of its time never worked off a backlog, and logged that too many calls had been reset. **That is now reproduced, and not mended.**

One teller had two cores, and took 4,700 payments a second with `--reads 1,1,0.01` over HTTP/2. Signals stopped it for 13 s, and from then on for 55 ms in every 100. Each row is one run, and the two of a pair ran side by side.

| Teller | Load | Result |
|---|--:|---|
| As it is, without the 13 s | 20 s | It keeps up, with a p99 of 2.3 s. Over 1% of reads fail. |
| As it is | 50 s | 19,638 of 235,000 were credited. |
| A connection may have 4,096 reset calls waiting, and not 20 | 50 s | 11,542 were. |
| As it is | 35 s | It paid more than the offered rate from 14 s after it woke. Callers sent 129,529 payments again. |
| Its loop and its connections to nodes have a thread of their own | 35 s | It did so from 8 s after, and they sent 77,352 again. |

**The limit on resets was the wrong suspect.** Raising it was no better with both cores either: p99 was 19.0 s against 18.6. Closing a connection is probably the cheapest way to be rid of its abandoned calls. The limit stays.

During the collapse the teller used all its CPU while the nodes were nearly idle. The likely cause is that its loop and its calls to nodes queue behind up to 131,000 callers' tasks, so a payment times out before it is sent, and comes back as a new call.

The separate thread is [a rough patch](../runs/loop-on-its-own-thread.patch), and was not kept. It has one run in its favour, and single calls had a p99 of 1,232 and 91 ms with it, against 80 and 105. It also blinds the shedding of reads, which goes by how late the loop is. That signal would have to come from the callers' threads.
