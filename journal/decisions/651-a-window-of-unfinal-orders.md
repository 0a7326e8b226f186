# 651. A leader admits only what it can finalise

## The problem

[561](561-shedding-connections.md) bounded a teller's backlog by what the shard acknowledges. But admitting an order is about half of its work. In a burst of three times the capacity, two leaders acknowledged some 650,000 payments in a few seconds, which was 8 s of work. Verifiers fell behind, and for seconds on end nothing became final. The throttle of [050](050-storms-and-fairness.md) watches only provers, and `limits.unanchored_ms` acts after 10 s.

## Options

| Option | |
|---|---|
| Refuse once a block is 1 s late | An election in the main shard would stop acknowledgements, though fewer orders would not help. |
| A window that is always on, and grows as TCP's does | By estimate, a healthy shard would take 6 s to accept a sudden 340,000 a second. |
| A rate, cut and grown | It averages about 80% of the capacity, and drains no standing queue. |
| **A window that is set by late anchors** | Chosen: `shard/leader/window.rs`. |

Each anchor gives a rate: the orders that were unanchored at its block's seal, over the time that they took. If the block was over 1.5 s late, the window becomes that rate times the allowed wait. A block that is in time only widens it, and it is dropped after 5 s unfilled. A load of twice the last rate is limited before its first anchor. Like the throttle, it acts through the room that the gateway is told of.

**A wrong guess:** the time was first counted from the block's own beginning. But the blocks ahead had been worked on before that, so the window swung up to half again too wide. Counting from the last anchor before the seal holds it within a few per cent, in the model of `window_tests.rs`.

## Results

`scripts/overload.py --bench '--workload bulk' --seconds 20 --after-seconds 24`, with release builds on the EPYC of [650](650-a-batch-stays-in-its-bytes.md). The two ledgers ran side by side on separate cores. The new build is also cheaper, and **the window's own share was not measured apart.**

| Ledger, and steady plus burst | Build | Paid a second in the burst | The backlog needed | Waits were normal after |
|---|---|--:|--:|--:|
| One shard on 10 cores with real proofs, 150,000 + 750,000 | 4a168be5 | 130,000 | | Not in 22 s |
| | 22acb2c4 | 298,000 | 10 s | 10 s |
| | The same, while the host took cores | 214,000 | 28 s | 17 s |
| Two shards on 3 cores with proofs of 20 ms, 45,000 + 250,000 | 4a168be5 | 26,000 | | Not in 22 s |
| | 22acb2c4 | 65,000 | 34 s | 17 s |
| | The same, while the host took cores | 48,000 | 263 s | **Not in 22 s** |

The script reckons the backlog's need from the rate in the burst. Where waits were normal sooner than that, the shard paid more after the burst than in it. In the small ledger that was about 85,000 a second, so it kept only about three quarters of its capacity. That capacity is inferred, and was not measured by itself. In the large one, 298,000 is what twelve cores carry at most with tellers beside them.

On the busy Xeon the small ledger paid 104,000 a second, and was normal 11 s after a burst whose backlog needed 8. Without the window and with about a sixth more CPU a payment, it had paid 68,000, and taken 24 s where 17 were needed.

A resend costs members 4 to 7 µs against 36 for its payment, and 22 to 28 against 113 with four legs (`scripts/resends.py --batches 60`, one run each on the busy machine). At a teller a resend of four legs costs about as much as the payment.

## What is left

- **The first two or three seconds of a surge are admitted in full,** since nothing is late yet. A teller's line also begins at its longest. So in the small ledger 13,000 payments still ran out of time, against 103,000, and were not refused at once.
- A sudden delay of 2.5 s that no load causes is first taken for an overload. In the model the shard then takes half its load, on average, over the minute in which the delay is learnt.
- The simulator has no gateway, so it computes the window and never obeys it. Only the model and real processes test it.
