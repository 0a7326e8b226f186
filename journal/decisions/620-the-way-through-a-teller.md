# 620. The way through a teller of 64 shards

At [full size](610-where-the-time-goes.md) a read took 170 ms where one round trip of 20 is needed, and a payment spent about 400 ms outside the ledger's steps. The guess was ticks of 32 ms. **Ticks were the smaller part. The larger parts were stalled members, the choice of members after a stall, and a front that is short of CPU and packets.**

## Counting

Each reply now says how long its member served and held it, and a teller publishes every stage in parts. A run at full size with only that change gave these medians, in ms. It had 32 tellers, half of them 20 ms from the leaders, and hosts stole 17%.

| Stage | Tick | Answer | Of one reply: wire | Member | Held |
|---|--:|--:|--:|--:|--:|
| Lookup | 25 | 73 | 39 | 3 | 12 |
| Batch | 10 | 85 | 44 | 36 | 1 |
| Credit | | 89 | 40 | 3 | 20 |
| Read | 9 | 99 | 37 | 35 | 1 |

The wire's mean round trip was about 12 ms, so the rest of it is queues. A read's answer is 27 ms later than its typical reply, because it needs the slower of two.

For exact figures there is a model of one teller among 64, with the real teller and the real holding of answers, in virtual time:

    cargo test -p kedge-teller full_size -- --nocapture

It has 9,400 payments a second with their reads, 64 shards, and round trips of 2, 22 and 62 ms. In the **crowded** model each member loses a fifth of its time: up to 30 ms at once, and one time in fifty up to 400. That distribution is a guess. The teller and its callers are never slow there, so the model shows only what the protocol adds. The old behaviour was imitated by switches, which were not kept.

## The floor

A read needs two members, a lookup three, and a batch the leader. With lookups at every second tick, a shard takes 2.5 frames a tick, so 6,000 frames a second allow ticks of 27 ms. A read then waits half a tick, half a gap between rounds, and its round trip: 13 + 4 + 22 = 39 ms. A payment's way in is half a gap between lookups and one round trip: 27 + 22. Its way back is half a tick.

## Before and after

Waits are mean and p99, in ms. The **way in** is from a payment's call until its batch is at the leader, and the **way back** is from its credit to its answer. Packets are a second, with bare acknowledgements.

| Model | | Balance | Status | Way in | Way back | Frames out, and in | Packets |
|---|---|--:|--:|--:|--:|--:|--:|
| Calm | Before | 44, 75 | 47, 86 | 64, 116 | 34, 69 | 5,846, 7,022 | 15,400 |
| | After | 38, 58 | 40, 74 | 55, 86 | 22, 45 | 5,948, 5,959 | 12,600 |
| Crowded | Before | 76, 296 | 91, 413 | 119, 345 | 45, 244 | 6,010, 6,951 | 15,800 |
| | After | 50, 143 | 55, 161 | 70, 233 | 30, 139 | 6,007, 6,296 | 14,900 |

A leader and its near follower each get about 2,400 frames a second from 64 tellers, and the third member 1,200. A frame has 3.5 questions.

**A mean read is 16 ms beyond its round trip, and its p99 is 36 beyond, against a goal of 25. A payment's two ways take 77 ms, against a goal of about one round trip.**

## What each change gained

Each cell has the crowded model's mean and p99, for the wait that the change moves most. "Alone" adds it to the old behaviour, and "without" takes it from the new.

| Change | Wait | Old | Alone | Without | New |
|---|---|--:|--:|--:|--:|
| A member's usual time rises only by steps, and a late one is passed over only until it answers | Balance | 76, 296 | 59, 273 | 79, 249 | 50, 143 |
| One more member is asked at once, after 1.5 times the usual wait and 25 ms | Balance | 76, 296 | 81, 250 | 55, 279 | 50, 143 |
| Two members' ranges end a payment's wait | Way back | 45, 244 | 33, 185 | 49, 243 | 30, 139 |
| A tick gives by half a gap | Way in | 119, 345 | 108, 345 | 82, 244 | 70, 233 |
| Lookups at most 48 ms apart, and not 64 | Way in | 119, 345 | 113, 347 | 74, 235 | 70, 233 |
| Batches and watches are lazy | Balance, calm | 44, 75 | 40, 69 | 41, 68 | 38, 58 |
| Held time is left out of a member's distance | Balance | 76, 296 | 77, 302 | 52, 145 | 50, 143 |
| A frugal teller reads from the leader | Balance | 76, 296 | 76, 302 | 50, 145 | 50, 143 |

- **The first two need each other.** One stall of 300 ms used to set a member's time to about 100 ms. It was then asked only every five seconds, and each answer took a quarter off. So a near member could be left for twenty seconds. Quick hedges alone only find more stalls to punish.
- **Laziness saves packets:** 14,500 without it, and 12,600 with it. A watch is answered late by design, so a frame with one was never answered in full, and its reads waited for the next.
- **A watch for credits is stale.** Something has always changed, so it is answered as the frame arrives, and then held for 22 ms. The ranges that status checks read are taken when the round ends.
- **Reading from the leader gains nothing across regions,** where distance chooses it anyway. It is kept for one region, where it makes 2.5 frames a tick of 3. That is counted, and not measured.
- **A status check could wait 250 ms** behind a watch for a later block. A second watch now goes out. At 780 payments a second that took the calm p99 from 276 ms to 83.

The budget is the remaining lever. In the calm model, 4,000 frames a second give a mean balance of 51 ms, 6,000 give 38, and 10,000 give 34 for twice the packets.

On real processes, three shards with `--regions` and a budget of 281 frames had a balance p99 of 102 ms before and 89 after, and the same median of 46. That is one run each, on a busy machine, before followers could have several questions out.

## What lost

| Option | Result |
|---|---|
| Four quick second chances for a member that has dropped out of use | A mean balance of 57 ms where the steps give 55, with the old hedges in both. |
| A hedge's margin of 10 ms, or of 45 | Balance p99 130 and 164, against 143. Ten is within an ordinary stall, and the model has no overload for it to feed. |
| Lookups at every tick | The calm way in falls from 55 ms to 50, and reads rise from 38 to 42. Members check half as many batches again. |
| No watch for credits while the ranges are being read | 7% fewer questions, for 13 ms more at the way back's p99. |

## What was not built

These are computed.

| Option | Gain | Why not |
|---|---|---|
| The lookup travels with its batch. The teller splits the signature into three shares, and each member gives its share to the leader only if the keys are unused. | 5 ms in the calm model, and up to 60 with the full-size run's queues | No liar can sign alone, and the log's format stays. But the third member's round trip remains, one resend voids the batch, and no stalled member can be passed over. |
| Lookups timed to just make the seal | 13 to 18 ms of a credit | Seals slip when provers are starved, which is when it matters. |
| One link a shard, with the others' TLS tunnelled through it | Ticks of 16 ms, for a third fewer packets on links | Links are under half of a front's packets. One stalled member would stop both words of a read. |
| Tellers in a grid, each passing calls to one that serves eight shards | Ticks of 5 ms | It adds a hop and a way to fail, and credits still come from all 64 shards. |

## Wrong guesses

- That held answers hid distance, and so sent reads to the far region. They did, but it cost 2 ms. The slow return after a stall cost 29.
- That the model's calm figures would explain the cluster's. Its old read takes 44 ms, and the cluster's best took 95.

## What stands in the way

The teller's machine. At 600,000 a second the wire took 37 to 44 ms for a round trip of 12, and a read spent 44 ms more outside the loop. No schedule of frames shortens that. After it comes the tick: 25 ms at p99 needs ticks of 16 ms, which is twice the packets.
