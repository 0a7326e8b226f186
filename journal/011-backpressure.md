# Backpressure: what the limits did when they were first reached

## The problem

The limits of [limits.md](../docs/limits.md) were written with the shard, and none had been reached by
a real ledger. `kedge-lab scenario` reaches them, and `sim/scenarios/overload.rs` does the same in
simulated time. No run gave a wrong balance. Six things were slow, and one never finished.

The machine was shared and very busy (load average 50 to 200 on 32 threads), and provers run at the
lowest priority, so real proofs took five to ten times their cost. The figures of real processes below
are therefore from a build whose provers *slept*, which was never committed. The simulator's are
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

## Wrong guesses

- That memory would be flat in a calm run, so that "no worse in the second minute" could be read off
  directly. A new ledger grows for minutes, until its logs are first cut. The scenarios allow for
  what the calm run gained over the same time, and print both.
- That a follower's death would not show in credit waits. Half of the time it is proving, and its
  block starts again. What goes unnoticed is acknowledgement.
- That a stall in one `hot-payer` run was the failover's doing. The plot's gauges showed
  `disk.reserve_bytes` at 120%: the shared disk had filled, and the ledger had refused as it should.
