# 640. Send a proof's bytes during its burn

## The problem

At full size ([610](610-where-the-time-goes.md)), verifying took 92 ms typically and 838 at p99, against a limit of 40. The counters of that run, at 600,000 a second to any teller, show where:

| Of 4,230 proofs | |
|---|---|
| A proof's length | 3.6 MB |
| Judging, with the queue | 22 to 34 ms on four of the five main members |
| Waits for verdicts | 20% over 200 ms, 8.6% over 350, 2% over 750 |
| Third verifiers asked | 5%. None is asked once the usual wait is 100 ms, which it often was. |
| Blocks proved whole | 94. That is 2%, so they are proving's p99 of a second. |
| Bytes into each main member | 57 to 90 MB a second, of proofs and [deposits](641-hedging-the-store.md) |

So the time went on sending. The gatherer took in three segments, and then sent 7 MB at once, all after the burn.

## The floor

A block touches up to 9,400 accounts among 15.6 million. Each then needs about 11 hashes of its own, which is 340 bytes beside the account's 57, and hashes do not compress. By arithmetic, four witnesses have 14% more hashes than one would. Each segment also carries the bucket map, which is 41 KB, so three needless copies are 3% of a proof. **Fewer bytes could gain a sixth at most. Earlier bytes can gain nearly all.**

## The options

| Option | Verdict |
|---|---|
| Judge during the burn, and hold the verdicts back | It would gain 25 ms more, and is a few lines. But a verifier would accept a proof that does not exist yet. |
| The gatherer sends the block's one witness at the seal | Then nobody checks the segments, which is a check given up. |
| Provers send straight to the verifiers | It saves a sixth of the committee's bytes. But they must agree on the verifiers, and a third needs all four to send again. |
| A cache of bytes in each connection | The protocol would not change, but nothing would know that a verifier is slow, and the simulator would not run it. |
| **Preload by way of the gatherer** | Built. [proofs.md](../../docs/internals/proofs.md#preloading) describes it. |

**Why it is honest.** A real proof is small, and exists when its burn ends. The megabytes belong to the stand-in. They now travel during the burn, but nobody reads them before it has ended, and verifying still comes after it. The simulator expands each short message into the whole one before its oracle and its liars see it, so their checks are the same. `proof.preloaded = false` gives the old rule.

## What it gains alone

Simulated, in `scenarios/segments/shared.rs`. A link takes 150 ms for a proof. Each figure is the longest credit of 20 s, in ms.

| Links | Off | On |
|---|--:|--:|
| All alike | 983 | 809 |
| One verifier at a time has a tenth of the rate | 2,273 | 929 |

With wide links the longest credit is 812, so preloading hides all of the first row. With only one replacement for each block the second row was 1,198, since a replacement can be the next straggler.

## Smaller changes, none timed alone

- **Equal verifiers take turns among themselves.** The rota went through all verifiers and took the first near one, so the one after a run of far ones got all their turns. At 300,000 a second the busiest verifier in the leaders' region had 4.3 times the proofs of the least busy, though some of that was avoiding slow ones.
- **Main members do not verify** while there are enough others. Every block waits for their links.
- **Blocks are proved whole once verifiers have three of a shard's proofs,** and not two. One straggler made the next block cost a second.
- **All verifiers are pinged once one misses two rounds.** One at a time, 24 took 6 s to be found dead.

## What failed

- **Naming the gatherer early** let a deputy name another while the leader paused for 320 ms. The leader never noticed, and a credit took 3.2 s. It now repeats a task whose prover names another gatherer, and a deputy keeps the one that it finds.
- **Not asking four verifiers for a late block** if two already held its bytes. Both can have died since, and `a_block_that_lost_a_segment_does_not_wait_for_dead_verifiers_in_turn` showed it.

## The oracle is strict again

It had excused an early burn by any member that had ever led, and by height. A task that was sent now excuses only its span. A member's own task is in no message, so it is excused only for a block that was open under its lead, or one that somebody else was seen to stream and that it then dealt. The span of such a task is still not checked against anything but its pieces being committed.
