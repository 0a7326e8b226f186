# 530. A cheaper keyed generator

**The problem.** `kedge bench --keyed` took about two thirds of the CPU of the teller that it called, on the same cores. As tellers get cheaper it would have become the largest client of the machine, and hidden their gains. Of its 137 µs for a payment with its two reads, 130 were in tokio's workers, which ran hyper's HTTP/2 client with several tasks and channels for each call.

**The floor** is the system calls. Three calls are three writes and up to three reads, and on loopback a write also runs the receiver's TCP stack. That is about 10 µs of kernel time a payment at 18,800 a second, where calls sometimes share a write.

**The options.**

| Option | Verdict |
|---|---|
| Fewer connections, or a longer tick, so that calls share writes | Not taken. A teller spends a third as much on calls that come 16 at once, so it would flatter what is measured. There are still 32 connections a teller, used in turn, and a tick of 0.5 ms. |
| The `h2` crate with no task for a call | Not built. A spike of its server side took 10 to 33 µs a call, which is 30 to 100 µs a payment. |
| A client of our own | Built, in about 550 lines, and tested against `h2`'s server. It tells servers that its HPACK table has size 0, so reading a status needs no table, and only the Huffman codes of ten digits. |
| A runtime for each thread, which owns its connections | Built. One pacer hands each thread a tick's calls in one wake-up. Status checks wait in a queue, and no longer as a sleeping task each. |

The last two were built together, and I did not measure them apart.

**What it gained.** `scripts/cost.py --kedge OLD --generator G --run '--rate 4700 --reads 1,1,0.01'`, one shard, one run each on four cores of a busy machine:

| For a payment with its reads | Before | After |
|---|--:|--:|
| The generator's CPU, µs | 137 | 45 |
| Its packets | 3.98 | 2.98 |
| Its bytes, and the teller's | 521, 579 | 765, 671 |
| The teller's CPU, µs | 211 | 194 |
| Members' CPU, µs | 394 | 360 |

At 18,800 a second it takes 29 to 34 µs, in eight runs. A third of that is the kernel, and a fifth is tokio. In bulk it takes 1.1 µs.

**It changes what a teller sees,** so compare builds under one generator. A POST is now one packet, and was two. Fields are neither indexed nor Huffman-coded, and the teller cannot index its own, which costs it 1.4% of its HTTP threads' time for encoding. The teller's 8% above is no gain of the teller's, and may be only the machine, since members fell as much.

**Reads are now judged.** Before, any 200 passed, and any 404 for a status. Now the answer must be the payer's, and a payment that was answered as credited and final must read as credited from then on. So every run with `--reads` tests that promise at full load.

**At full size,** 64 generators each called 64 tellers, on machines that carry about 60,000 packets a second. Three things in the generator were wrong for that. They were found by reading, and the changes have not been run at that size.

- Each opened 32 connections to each teller, so that a teller had 2,048 and each call took a packet. The parts now share the 32.
- A connection then has a call every 2 ms, so a tick of 0.5 ms still gathers nothing. `--tick-us` lengthens it, and waits still count from when a call was due. It is a flag, since it also makes calls cheaper for the teller.
- Each part looked for a quiet ledger every 50 ms, with a question to every shard, as soon as its own payments had ended. That is up to 83,000 calls a second, while the last status checks and the slower parts were being timed. A part now finishes its reads first, and the parts together look every 50 ms.

**What is left** is about three times the floor: a task, a timer and a few allocations for each call. At a third of a teller's cost it hides nothing, so I stopped.
