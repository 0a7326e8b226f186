# 041. Proving a block in segments

## The problem

A payment between shards waited 1.6 s at the 99th percentile. Of that, 0.5 s was the interval between blocks, and a whole second was one follower
proving while two others idled. No tuning could get below 1.5 s. Real zkVM provers cut a block into segments and prove them at once, and so does Kedge now.
[architecture.md](../../docs/internals/proofs.md#segments) has the design and the rules that keep its cost honest, and
[performance.md](../runs/performance.md#segments) the results and the commands.

Figures here are in milliseconds, from 8 shards of two-core virtual machines, with `peak` at 25,000 a second for 20 to 60 s. The runs are in
[segments.jsonl](../runs/results/segments.jsonl) and [segments-trials.jsonl](../runs/results/segments-trials.jsonl). The times of stages came from logs that are not kept.

## Three segments or four

Two idle followers and the leader are a quorum. With four segments no follower is idle, so we feared for acknowledgements. These ran alternately, at 1888af5:

| `proof.segments` | credit p50 | p99 | acknowledgement p99 | CPU a block |
|---|--:|--:|--:|--:|
| 1 | 1,344 | 1,600 | 11.2 | 1,007 |
| 3 | 786; 773 | 1,040; 1,022 | 13.6; 11.1 | 1,310 |
| **4** | 719; 702 | 975; 951 | 12.8; 11.7 | 1,445 |

The fourth gains about 70 ms, and costs acknowledgements nothing that we could tell from three. It is a setting, so both stay.

## Gathering, or verifying each segment as it arrives

Checking signatures is most of verifying, and needs no other segment. So each prover could send its segment straight to the two verifiers. We built that (d7c253b),
and ran it alternately with sending all segments through one gatherer:

| | credit p99 | from the last segment to the verdicts, median |
|---|--:|--:|
| **gathered** | 956; 956; 961 | 28; 29; 30 |
| streamed | 945; 946; 946 | 17; 18; 17 |

It gains 10 ms, or 1%, because all segments end together, and leave little to overlap. For that, verifiers must hold half-finished proofs from members
who may be lying, provers must agree on verifiers without conferring, and every segment is sent three times, since the gatherer still needs it when a verifier fails. We took it out.

## When to prove whole

Cutting spends CPU to save time. The first rule was to prove whole for 4 s after any trouble: a rejection, segments that did not arrive, or two slow tasks in a row.
**That was wrong, and only real machines showed it.** Each fallback raises a shard's waits from 0.95 s to 1.55, which is a whole ledger's p99.

- Two slow tasks in a row are just the last two of one block. In one calm run of 30 s that gave a p99 of 1,305, although the block had been proved in under 0.5 s. The rule
  is gone. A block is now cut whenever its segments should end within one and a half intervals, going by each prover's recent speed, and a block that is half full within one.
- A follower with a delayed link made segments late, and then got whole blocks, so waits were 1.56 to 2.4 s for as long as the delay lasted. Now the gatherer says
  which segments it has, and the leader replaces the member at fault. The same fault then gave one second at 1,925, and about 1,020 from five seconds on.
- A rejection still means whole proofs for a while. The alternative is for the gatherer to check each segment against its own cut, which adds to every block's wait
  to guard against a liar. In the simulator, a member that always sends bad segments spoils 8 blocks of 598.

The price of cutting for longer shows on one machine that is short of CPU: there the [hot merchant's tail](../runs/overload.md#with-and-without-segments) is mostly longer than with whole proofs.
On separate machines, segments were ahead at every rate up to an overload, in which a fifth of the blocks were proved whole.

## The rest of the wait

| median, with whole proofs and with four segments | | |
|---|--:|--:|
| from the seal until the proof begins | 7 | 7 |
| proving, which costs 1,000 or 362 | 1,034 | 392 |
| until the second verdict | 22 | 29 |
| from the seal to the anchor, in all | 1,079 | 444 |

We had expected 170 ms beside the interval and the proof, as at the full target. On these machines there were under 100, and the old code was already near the target of 1,620.

- **Sharing a verifier's hashing among its threads** took 1 to 3 ms off the verdicts, and is kept.
- **Provers at normal priority** gave a p99 of 1,592 against 1,596 to 1,604, and acknowledgements of 19.5 against 12 to 14. They keep their low priority.
- **A core claimed for the prover** (`runtime.prover_processors = 1`) gave whole proofs 1,607 and 1,610, around a run without at 1,625. With segments, acknowledgements took 13.9 and 14.7, against 19.0.
  That is too few runs, and it confines a follower's other work to one core, whose cost at high rates we did not measure. It is not the default.

So **whole proofs are no faster than they were.** In alternate runs they had 1,630, 1,634 and 1,616, and 8d2f77b had 1,619, 1,614 and 1,608. We did not find the 13 ms.

## What the new tests found

The tamper run and the model found no fault in verifying segments. The simulator's new liars and loads found two in assigning them. Any colleague could fill the others'
lists of tasks with junk, and delay credits by 7 s, so tasks are now taken only from the leader. And with full blocks, segments admitted 462 payments where whole proofs admitted 480,
because a block that cannot grow does not make up for coming late.
