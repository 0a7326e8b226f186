# 037. Requests that are signed and hostile

## The problem

An independent review stopped a shard with three requests, from an account that held no money. Each was a batch of two
cancellations: one of the signer's own, and one of nonce 2^64 - 1 for a stranger on another shard. Admission passes over a payer who
lives elsewhere. At acknowledgement it then added one to *every* order's nonce, to forget that payer's pending nonce. An overflow aborts.

Our fuzzers stopped at the decoders. The simulator's clients sent five kinds of bad order, each alone in its batch.

## Should a batch carry orders that nobody has checked?

| Option | |
|---|---|
| Refuse a batch that spans shards | A move can part payers after they were signed for. The client could then neither send those orders nor learn their outcomes by sending them again. |
| Take the foreign orders out | One signature covers the whole batch, and every member and verifier checks it. |
| Refuse the last nonce | It mends this overflow and leaves the next bug. |
| **Keep them, and let no bookkeeping depend on them** | Chosen. Execution checks each owner anyway. |

The next bug was real. If a stranger's batch was admitted just before a bucket arrived, its acknowledgement made the leader forget the
true owner's pending nonce. In a scenario, 12 of the owner's 16 orders were refused for a gap that did not exist. Now a submission
remembers which nonces it reserved, and releases only those.

## The fuzzer

[It](../../testing/fuzz/README.md#requests) is one more client of the simulator, and reads each decision from a byte. So it has whole ledgers, exact
replay and the oracle for nothing, and a seed and libFuzzer drive the same code. The real gateway has threads and sockets, so only its
conversions and its check of signatures are in the loop. A separate test sends edge values through a real gateway's JSON.

| `kedge-lab sim --hostile` | Scripts | Requests | Failed |
|---|---|---|---|
| with the old admission | 100 | | 9, first at the 1,009th request (seed 3) |
| with the new | 8,000 | 1,898,449 | 0 |

The first row was measured before `next` stopped panicking, and so needs both changes undone. Under libFuzzer, two processes ran 1,000
scripts in seven minutes on a busy machine, and found nothing. Seeds are quicker, at about half a second of processor time each.

It found one more flaw, a small one: a read of no accounts, at a height that was yet to come, was answered instead of refused. It also
showed that the oracle had no rule for a move that is sent to the wrong shard, which no honest client had done.

## The class

`next` on a nonce, height, sequence, epoch or edition now stops at the last value, as does the new `plus`. Returning an `Option`
would have put an `expect` at each of the many places that count the node's own blocks. Bounding the types at 2^63 would have changed
every decoder. Stopping is safe only because nothing is ever counted that far, and the transition function still voids the last nonce and
the last epoch by name. Money is never clamped.

Clippy's `arithmetic_side_effects` is denied in the crates that handle outside numbers, except on lengths and time. Reading its
hits found two more ways to abort a process, both open to a dishonest node and not to a client:

- An endorsement of block 2^64 - 1 stopped the leader that received it.
- A status with huge counts of waits would have stopped a node whose console was open.

We had expected the hits among the cursors and heights of reads. Those were all bounded before use.

The lint does not see `sum`, or a number that is first cast to `usize`. `indexing_slicing` is denied only in `api` and `wire`: elsewhere
it marks about a hundred places, most of which index a table by a seat or a bucket, whose types are bounded.
