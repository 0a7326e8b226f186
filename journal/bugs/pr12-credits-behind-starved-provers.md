# PR12. No limit bounds a credit's delay while all provers are short of CPU

**This bug is open.** No answer was wrong, and every payment ended.

## How it showed

**Found by** the check of the promises.

[The check of 2860f222](../runs/results/promises-2860f222.txt) found B22 broken in `dear_proofs`, with the fix of [PR6](pr6-a-receipt-that-chases-its-bucket.md) in place.
The longest credits took 9.2, 20.7 and 25.1 s, by thirds of the story, and the last may not reach 25 s. The check's two halves shared eight cores with other work, and the load average was 124 to 130 on 32.
An earlier run with that fix had failed too, with 13.8, 20.6 and 29.3 s, at a load average of about 190. [Its record](pr6-a-receipt-that-chases-its-bucket.md#review) tells the same story.

**It also fails on a machine that is not overloaded.** [The check of 864ca2b9](../runs/results/promises-864ca2b9.txt), at a load average of about 25, gave 6.2, 6.6 and 10.30 s, where the last may not pass 10.27.
That payment was traced. It went to an account that does not exist, and waited for shard 0 twice:

| s into the story | |
|--:|---|
| 33.66 | It leaves shard 0, in block 532. |
| 34.99 | Shard 0 hands its payer's bucket over, in block 533. |
| 38.51 | Shard 2 returns it, to shard 0. Block 533 is not anchored yet, so nobody may know of another home. |
| 38.59 | Shard 0 forwards it, in block 537. |
| 43.96 | Shard 1 refunds it. |

The two ways took 4.85 and 5.45 s. The story had four such payments, and all ended in its last third. The other 4,301 took at most 6.2, 6.6 and 5.9 s by thirds, so the delay had not grown.
The check sets the longest credit of each third beside the others, so it can fail whenever only the last third has such a payment. It was [left so](#review).

## Cause

An independent review read the record of 2860f222.

- **The six payments of 20 s or more were returns that waited for shard 0 twice.** The slowest waited 12.6 s to leave it, came back, found its payer's bucket gone, and waited 12.2 s to be forwarded. None waited three times.
- **Nothing piled up.** At every fifth second, shard 0 had 5 or 6 blocks that were not final, with 699 to 1,047 records, and no trend. While proofs were dear, no block had over 133 orders, which is what `limits.transfer_proof_ms` allows there.
- **Single waits levelled off.** By thirds, the longest were 9.2, 13.2 and 12.5 s, and the last blocks' were under 7 s. A payment counts in the third in which it ends, so two such waits cannot show in the first.
- **Proofs were slow.** A block's proof costs 2 to 3 s of CPU there. From its last record to its first credit took 4 to 10.4 s, and it could stay open for up to 5 s before that, until a prover was free.
  Reads took a median of 16 to 32 ms, where 4 to 5 is usual.

That record has no counters, so **it does not show what CPU the provers got, or whether a block was proved twice.** Two blocks took 9.4 and 10.4 s, and the leader of that build replaced a whole proof's prover only after three costs and 3 s, which is 12 s for those.

The story was then told [four times beside busy loops](../runs/results/starved-provers.txt), with the counters saved. All four broke B22.

| build | share of a core that each follower's proofs got | longest credits by thirds, s | blocks not final, at most | provers replaced |
|---|---|---|---|---|
| 2860f222 | 19 to 24% | 12.7, 16.2, 30.1 | 6 | 0 |
| 16a3422f | 19 to 27% | 14.6, 25.5, 34.5 | 5 | 0 |
| 2860f222 | 7 to 8% | 7.5, 24.4, 43.8 | 7 | 0 |
| 16a3422f | about 5% | none ended, none ended, 44.2 | 6 | 3 |

So a shortage of CPU is enough, with no proof made twice, and the fixes of LI31 and VA47 do not change that. In the first two runs, the followers were proving for about three quarters of the time or more.
Their longest single waits still rose through the thirds, to 19 and 22 s, while the oldest block's lateness peaked again and again at up to 14 s. The story is too short to show where such waits level off.

The last run also failed the measure of B21 and D37. Its unanchored blocks went from 21 to 168 KB, of the 96 MiB allowed, when two more were sealed. No credit arrived in its first 30 s, so there was no level to compare with.
Its three replacements may be the cost that [LI31](li31-patience-after-a-slow-proof.md#cost) foresaw. The simulator shows such replacements, and [that record](li31-patience-after-a-slow-proof.md#review) says why.

No run shows a backlog that grows with time. A block's proof has a greatest cost, and a block is sealed only when a prover is free, so one wait is for about two proofs at most.
In the simulator, all five provers were offered six times what one can prove, for six minutes. The longest waits of acknowledged payments, by minutes:

| a full block's proof takes | s |
|---|---|
| 9 s | 14, 13, 13, 13, 13, 13 |
| 15 s | 23, 20, 22, 21, 21, 21 |
| 59 s | 59, 116, 61, 81, 80, 76 |
| as in the first row, but no `limits.transfer_proof_ms` keeps blocks small | 56, 109, 137, and the run ended there |

But Kedge has a part in the delay:

- `limits.transfer_proof_ms` sizes a block by what its proof costs in CPU, and not by how long proofs have lately taken. So starved provers get blocks as large as ever.
- `limits.unanchored_ms` refuses new orders, and does nothing for those already taken. It is reached only when a block is 10 s late, which none was in the check of 2860f222.
- A prover's thread gives way to others (nice 5), so it gets about a third of what a busy neighbour does.
- A payment that passes through the slow shard twice waits twice.

## What was tried

No fix has been tried. Blocks could shrink as proofs slow down, but their fixed cost would stay, and fewer payments would get through. The check's limit has not been changed.

## Tests

`a_return_whose_payer_has_moved_takes_about_as_long_as_any_other` is expected to fail. It is the traced payment, by the check's measure: 12.3 s against 6.3. A delay that two waits do not explain fails it in earnest.
It shows the second wait alone.
`credits_take_under_25_seconds_while_all_provers_are_starved` is expected to fail too, and shows the shortage of CPU. Provers get a tenth of a core, and in the third minute a credit takes 47.9 s.
With a `limits.transfer_proof_ms` of 150 in place of 2,000 the longest takes 23.0 s, so smaller blocks would keep to the check's limit there.
`the_delay_of_credits_levels_off_while_all_provers_are_starved` passes, and shows that the delay does grow without that limit.

Slow enough provers pass any fixed number of seconds, in any system. To see that on real processes, run `python -m review.promises dear_proofs` with a busy loop on each of its cores.

## Review

An independent review traced the record of 864ca2b9 again, and agrees: **there the check took a second wait for growth, and the promise itself was kept.** With those four payments left aside, that record passes.

It was asked to accept another measure, which times a return's way out and its way back each by itself, and keeps the 25 s for both together. **It refused, since that is less strict.**
The measure passes that record, but a returned payment could then take twice what the check allows now. Both measures were tried on doctored copies of the record:

| the record, with those four payments made quick, and | the check, by thirds, s | each way by itself, s |
|---|---|---|
| the return that showed [PR6](pr6-a-receipt-that-chases-its-bucket.md), with its three waits scaled to this run's (by 6.6 to 15.1) | 6.2, 6.6, 13.8: broken | 6.2, 6.5, 9.4: **held** |
| every other return's way back taking 0.1, 2 and 9 s by thirds | 6.2, 8.4, 14.8: broken | 6.2, 6.5, 9.0: **held** |

So it would have caught that chase only because the machine was slow enough to pass 25 s, and it misses a delay that grows on the way back. No build without PR6's fix was run.
Excusing only a return that is forwarded once would be narrower. But it too doubles the limit for those payments, and the 25 s would still fail on a busy machine.
The check stays as it is. When it fails, trace its slowest payments before concluding anything.

The review also told the story three times, on a machine that was short of CPU. **All three broke B22,** and B21 held in each.

| build | load average, on 32 | longest credits by thirds, s |
|---|---|---|
| 84c5c12a, with the fix of [LI33](li33-four-stuck-provers.md) | up to 102 | 14.8, 20.7, 34.6 |
| 84c5c12a | up to 149 | 13.6, 20.5, none ended |
| 46ef6e74, without it, at the same time on the same cores | up to 149 | 13.9, 20.2, 36.4 |

In the first, the four slowest were returns that waited twice, and single waits took at most 14.8, 20.7 and 20.4 s. In each of the other two, one block waited about 30 s for its proof. At 84c5c12a that wait ended only when the cost was set back.
One pair of runs cannot show whether the leader's extra proof makes that worse where members share cores.

In the expected failure, the payment is returned after 6.0 s, forwarded by the slow shard at 6.3 and refunded at 12.3, so it fails for the reason that it gives. The review made it check that.
