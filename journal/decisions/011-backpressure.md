# 011. Backpressure: what the limits did when they were first reached

## The problem

The limits of [limits.md](../../docs/reference/limits.md) were written with the shard, and none had been reached by
a real ledger. `kedge-lab scenario` reaches them, and `sim/scenarios/overload.rs` does the same in
simulated time. No run gave a wrong balance. Six things were slow, and one never finished.

The machine was shared and very busy (load average 50 to 200 on 32 threads), and provers run at the
lowest priority, so real proofs took five to ten times their cost. The figures of real processes below
are therefore, up to "At full size", from a build whose provers *slept*, which was never committed. The simulator's are
exact: `cargo test -p kedge-lab --lib overload`, with the commit in question reverted.

## Sealing: whenever a prover is free, or at an even pace

The first rule was to seal once half a second has passed and a prover is free. With proofs of 4 s,
the four provers then start within 1.5 s of each other, the next block waits 2.5 s for the first of
them, and the pattern never spreads out. With a cost for each transfer it is worse: the blocks that
are sealed in a rush are small, and each still pays the fixed second.

Now the next seal also waits for the last block's cost divided by the number of provers (390c929).
At the usual cost that is less than the interval, and changes nothing.

| | when free | even pace |
|---|---|---|
| 4 s proofs: longest wait to final, simulated | 6.55 s | under 5.15 s |
| half of the load provable: share of it that became final, simulated | 64% | over 80% |
| the same: p99 from acknowledged to credited, real processes | 12.5 s | 9.0 s |

The pace could have followed the measured time of the last proof instead of the expected cost. We
did not build that: one proof that is slow by accident would then delay the blocks after it.

## How large a block may grow

With a fixed cost `F` and `B` spent on transfers, provers are `B / (B + F)` efficient and a payment
waits about `1.25 (B + F)`. Keeping 80% of their work useful needs `B` of at least 4 s. Being back to
normal within 10 s needs the last dear proof to have ended by then, so `B` of at most about 8 s.
`limits.transfer_proof_ms` is 6 s, in the middle. An operator who would rather refuse more and credit
sooner can lower it.

## Replacing a slow prover made slowness worse

A prover that took three times the expected cost, plus 3 s, had its block given to another. We had
thought of one sick machine. When *all* are slow, as on our busy machine, the oldest block is always
overdue, so it was proved again and again by provers who were already behind. In one run with real
burning, 10% of what should have been provable got through, though starvation had its own part in
that. In the simulator, with followers eight times slower than their leader expects, 17 turns were
taken away in 40 s. Now a prover is replaced only if a colleague is free, and it has taken three
times as long as the latest proof really did (56a9e5c). None is taken away.

## A member that has the log is not yet a prover

While leaders were being killed under 60,000 payments a second, the plot showed unanchored blocks
climbing for four seconds after each *restart*. Raft calls a follower in step once it holds the log,
which is long before it has replayed it, and such a member sat on its turn. The leader now gives
turns only to members that have endorsed one of the last three blocks (ed7f8a6). The longest wait in
the simulated case fell from 7.5 s to under 1.65 s.

## The run that never finished

In that same run 53,510 payments were still unknown a minute after the load had ended. All had been
credited. The client could not find that out, for two reasons.

It watched receipts in the order that they were sent, 32,768 at a time, so the stalled source filled
the whole window and the other sources' receipts were not asked about until they had left the
destination's memory. Each source now has its own share (fbedda4). And a question about an archived
receipt read and decoded its whole block of 30,000 records, once for every question. The last blocks
to be read are now kept (79d2158). The `queries` gauge, pinned at 100% for a minute, is what pointed
there.

## Two waits that nobody needed

- A killed prover was replaced after 0.3 s of silence, although its connection had closed at once.
  It is now replaced at once (2d03b82). Silence still covers one that is paused or cut off.
- A leader whose majority had died went on proposing until it stepped down, which left those
  payments unknown, and it was 1.17 s before both survivors said "no majority". It now refuses as soon
  as fewer than two followers are in step (67ab6fb): 95 ms, for a client that follows the other
  survivor's redirection.

## At full size

On a quiet machine, with real proofs, every target for lagging provers was met at the first attempt, and the
arithmetic above held: 86% of the provers' work was useful, and credits waited 8.8 s.
[overload.md](../runs/overload.md) has every run. What remained had one shape, three times over: a defence that
made its own trouble worse.

### Too few verifiers

    kedge-lab crowd --dir crowd run --shards 32 --transfers 2400 --seconds 30 --accounts 100000 \
        --set verifier.threads=1 --set runtime.signature_threads=1

Five verifiers can then give 115 verdicts a second, where 128 are needed. One run each, on 12 to 14 cores:

| | verifiers asked for a proof | MB/s into each | of 1,600 blocks, not anchored 5 s after the end |
|---|---|---|---|
| patience that only doubles (`b1e8e49`) | 12.8 | 165 | 889 |
| and is four times what a first verdict has lately taken, up to 4 s (`cbcf211`) | 3.5 | 46 | 909 |
| and verifiers drop what has waited 2 s (`0eb95e4`) | 2.6 | 35 | 183 |

**Backing off alone saved the network and anchored nothing more.** A full queue was 4.8 s long, so whatever
reached its head had been asked of somebody else by then. Work stops being wasted only when the queue is shorter
than the patience, so the two now follow from one constant. The verifiers are still too few, and the median
block waited 7.5 s.

Patience follows the *first* verdict, so that one dead verifier does not lengthen it. We first took twice the
last one. In the simulator that still made three verdicts a block, because queues are uneven.

Not built: remembering verdicts, since copies go to other verifiers; and a message to withdraw a proof, which
would save what the third row still wastes.

### A client that could not recover from a storm

At 15,900 polite payments a second, the storm ended and the ledger stood half idle, yet payments were still
given up 14 s later. A client that gives up on a payment leaves a gap before that payer's later nonces. The
gateway took each gap for the client's fault, and left its stream unread for 120 µs. Thousands of them made a
second, in which more payments were given up. `limits.early_orders` filling every 1.5 s pointed there.

| | final p99 within 2 s again after | final during the storm |
|---|---|---|
| `storm --rate 31726` | not in 14 s | 70% |
| and `--set gateway.refusal_percent=100` | 7 s | 54% |
| each acknowledged order excuses three gaps (`4755fd9`), at 26,220 | 6 s | 66% |

The second row confirms the cause, but gives rude clients four times the refusals too. The third costs nothing in
a flood of far-ahead nonces, whose sender has no order acknowledged. It was not run again at 31,726.

A token whose orders have waited a second for the checker now has them all refused (`e79c9cb`), rather than only
its newest, which made more gaps. With the smaller burst below, that took the polite share from 18% to 28%, in one
run each. It also frees the room that a flood had held for half a minute after its end.

### Bursts of reads

Under a flood of reads, others' final p99 was 2.8 s. We expected the share of a quarter to be too large. The plot
showed the harm in the first seconds: two seconds of unused share were saved up, and five members spent theirs at
once. They now save 0.2 s, which gave 2.0 and 2.3 s. A call was also reckoned at 50 µs and cost 65. Reckoning it so
lowers what a member serves from 5,000 reads a second to 3,800. The next run gave 1.8 s, though its build also
kept other threads off the prover's processor.

The same plot showed the `queries` gauge jump to 100% as the flood *ended*. A caller that hung up got its turn back
while its question still waited for the disk, so one token could fill that queue for everybody. The turn now goes
with the question (`945b7f2`).

## What is still wrong

- **A storm finishes 66% of capacity,** not 80%. Reads keep their share however far behind the provers are.
  They should give way, but only the leader knows when. [014](014-storms.md#measured-again) has since found another way.
- **A flooded channel swings** between admitting all and nothing, every six seconds. The destination never idles.
- **60,000 receipts a second to one account** have a credit p99 of 2.3 s on one machine, not 1.7.

## Wrong guesses

- That memory would be flat in a calm run, so that "no worse in the second minute" could be read off
  directly. A new ledger grows for minutes, until its logs are first cut. The scenarios allow for
  what the calm run gained over the same time, and print both.
- That a follower's death would not show in credit waits. Half of the time it is proving, and its
  block starts again. What goes unnoticed is acknowledgement.
- That provers who back off would be enough to end a collapse among verifiers.
- That a stall in one `hot-payer` run was the failover's doing. The plot's gauges showed
  `disk.reserve_bytes` at 120%: the shared disk had filled, and the ledger had refused as it should.
