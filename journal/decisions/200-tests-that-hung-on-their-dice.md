# 200. Tests that passed only with their dice

## The problem

[103](103-one-index-of-sorted-runs.md) found that three tests of provers and verifiers missed their limits when the simulator's dice shifted, and kept a spare draw to hide that. Each was run with many other dice, by changing the seed of `Run::new` alone.

| Test | Failures before | At 9ce1192c | After |
|---|--:|--:|--:|
| `verifiers_that_are_too_few…`, both modes | 21 of 60 | 14 of 60 | 0 of 120 |
| `one_slow_prover_is_not_taken…` | 6 of 151 | not run | 0 of 50 |
| `provers_that_are_all_slower…`, both modes | 0 of 302 | not run | **1 of 100** |

The third test's one miss was a wait of 2,147 ms against 1,650, ten seconds after the provers had mended. Its cause is not known. The spare draw is gone, and no limit changed.

## Too few verifiers

The test allows three verdicts for each block, and two are needed. A swamped verifier drops old proofs in silence. To the leader that looks like a stranded gatherer, so it has the block proved again, and the new prover began from no verdicts. One block had six.

| Change | Median verdicts a block | Failures |
|---|--:|--:|
| None | about 2.9 | 21 of 60 |
| A late acceptance goes to the whole committee, and counts for any prover of that block | 2.43 | 2 of 60 |
| That, and a verifier takes a shard's oldest block first | 2.73 | 15 of 120 |
| The first, and swamped verifiers get no spare copies as probes | 2.34 | 0 of 120 |

The last was chosen. Oldest first was a wrong guess: the oldest block is the one that most verifiers have been sent. The worst run had 2.92, so the margin is still thin. A message that withdraws a request would widen it.

A verdict signs a header and not a proof, so sharing it proves no less. The oracle had required that an acceptance go to the prover that it names. It now requires, of an acceptance to any member, that the named prover sent that verifier a genuine proof.

## One slow prover

The misses were 1 to 3 ms, all with a prover 1.75 times too slow. Its segment had 534 ms left, and a colleague overtook only below 553, so nobody did. The fixed part of that margin is now 50 ms and not 100.
