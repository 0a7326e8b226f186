# 550. Reads keep the log's pace, and the log slows down

## The problem

A keyed payment with its two reads cost members 550 to 610 µs, against a floor of 60. Of that, the `core` and `peers` threads took 310 to 350.
Members sent each other 3.3 to 3.6 packets a payment, of which the log needs 0.2. The rest were rounds for reads, each begun as soon as the last had ended.
So they took up whatever CPU was saved elsewhere.

    scripts/cost.py --shards 2 --run '--cross-share 1 --rate 9400 --reads 1,1,0.01'

CPU is in µs a payment over all members, with proofs of 1 ms, on 24 virtual Xeon cores with IFMA. Every balance was right. The builds were incremental and not release builds.
**The machine had a load of 30 to 110 from other work,** and runs in turn varied by a tenth. Ledgers that ran *side by side*, each in a network namespace, agreed within 3 µs. So small gains were measured that way.

## The floor

A member that has slept pays for cold caches, whatever woke it. A round of the log took 1.35 ms of CPU over five members at 38 payments a round, and about as much at 8.
Executing and checking those 38 took 0.7 ms. So the cost is the number of times that members are woken, and the floor is set by how seldom that can be:

- A read must be answered in 25 ms, with no clock. That takes three members every 8 ms or so, and no disk.
- A payment's credit waits for a seal, which comes every 500 ms, and not for a round. Only its acknowledgement does.

## What each change gained

| Change | Before | After | Packets between members | How |
|---|--:|--:|--:|---|
| Read rounds go with appends 8 ms apart, and a follower asks once for each | 550 | 284 | 3.25 to 0.55 | In turn |
| With tellers' links: appends 16 ms apart, and a read round to two followers between them | 207 | 193 | 0.55 to 0.45 | Side by side |
| Appends 24 ms apart, which is not the default | 193 | 186 | 0.44 | Side by side |

The first row also saved 50 µs in `clients`, since tellers then made fewer and larger calls.

- **No new message carries an append.** The check is a message of its own in the same TCP write, and its answer waits in the outbox for the same sync as the append's reply. That gives the same packets as one merged message would, and the relay, compression and tests of liars stay as they were. Level 4 gets the pace and the two followers too. It lacks only the hint of when to ask, and the shared reply.
- **The leader says when to ask.** A follower that asks again as soon as it is answered has just missed a round, so its reads wait 8 to 16 ms. Asking 1 ms before the round gave a p90 of 9 ms.
- **A commit is announced only to the follower that reads,** and only if its last append did not say as much. It had been announced to all four, who all replied.
- **A shard is busy when a round has four operations.** A caller that sends one payment at a time still gets a round within 2 ms, and a lone read is answered at once even then.
- **The first credits of a spell hurry a round.** With few shards, receipts come in rare bursts, and would wait up to 16 ms. With 64 they come all the time, and do wait. That adds up to 8 ms to a credit, against rounds of 8 ms.

These are side by side with 189e3dc7, and include tellers' links and the rest of that day's changes. The machine had a load of 120 to 150. Such a load paces the old read rounds by itself, so these understate the gain on a quiet machine.

| | Members before | After | Packets between members |
|---|--:|--:|---|
| One region | 307 | 193 | 1.62 to 0.48 |
| `--regions`, with a node's own `block.group_commit_us` | 229 | 179 | 0.54 to 0.48 |
| Batches at 120,000 a second: `core` and `peers` alone | 9.9 | 9.3 | |

In the second row the leader gave two followers only 3 ms to confirm, so it always asked all four as well. It now adds a round trip. Together with later changes to tellers' links, that took packets from 0.48 to 0.37, and members from 204 to 183.

**The goal of a quarter was missed, as far as this machine can show.** In turn with the release of 1858dafc, at a load of 65 to 117:

| | 1858dafc | a862f57d |
|---|--:|--:|
| Members and the main shard | 411, 373 | 206, 218 |
| Credit p99, ms | 609, 649 | 573, 588 |
| Balance read p99, ms | 46, 105 | 33, 42 |
| Status check p99, ms | 76, 143 | 29, 38 |

The old build's cost rises as the machine gets quieter, to about 580 to 640, and the new one's hardly does. So a quiet machine should show about a third.

## Options that lost

| Option | Result |
|---|---|
| Appends 12 or 16 ms apart, with reads only on those | 190 and 182 against 202, in turn. But a follower's reads had a p99 of 23 and 31 ms before the teller's own wait. |
| Appends 24 ms apart, with read rounds to all four followers | 198 against 202. The disk is the small part of a round. |
| The question rides on the reply to the last append | Not built. It saves one packet a round, and every read waits 8 to 16 ms. |
| Appends to only two followers, and to the others every 32 ms | Not built. By counting wake-ups it saves 9 µs, and each commit would wait for three particular disks. Thrifty *reads* give up no copy. |
| All members probe at the same moment | 195 and 196 against 196 and 201, side by side. That is too little to change what the choice of leaders measures. |

## Shard 0's first block

It waited 2 ms for a second order, which rounds of 8 ms would always miss. It now waits 20 ms, as the others do.
[201](201-who-proves.md) says that this failed two fault tests, and does not name them. All 819 of the simulator's tests passed with it, unchanged.
A new one checks that the first second after a pause is within a twentieth of the rest. With real proofs on the busy machine, four cold starts had a p99 of 1,098 to 1,212 ms in their first second, and 1,212 to 1,245 in their third.
But the old build was not slow in four either, so those runs do not show a gain.

## Wrong guesses

- That the rounds' syncs were their cost.
- That a follower's p99 of 13 to 16 ms came from late timers. Seals, anchors and hurried rounds began a read round early and moved the tick, so the question that followed waited for two. Early entries now carry no round.
- That the teller's choice of the quickest members would settle. Their times are mostly the phase of the round, so all four followers had reads in nearly every round.
