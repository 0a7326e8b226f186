# 851. Provers that lose time in spells

## The problem

Samples of a full-size run show that hosts steal in spells of 5 to 30 s, which come back to the same machines. Members were still proving for 0.24 of a core while they lost 30 to 40%, against 0.79 on sound machines. Three things caused that. Late timers missed short stalls. A member's stolen share faded in 3 s, so it had work again when the next spell began. And a forecast is a mean since its task began, so a task that turned slow was copied late or never.

Provers waited for a processor for under a tenth of their time in nearly all samples, so the second thread was not being withheld. That had been my first guess.

## What each part gains

The drill is [850](850-a-lead-leaves-a-machine-that-loses-time.md)'s, with `--stolen 0,65,65 --burst-ms 4 --spell-ms 1500`. Credit p99 in ms: the mean of seeds 101 to 107, and the worst. Calm is 918.

| Change | The first 10 s | The next 30 s | Copies |
|---|--:|--:|--:|
| None | 1,351, 1,593 | 1,247, 1,462 | 3.7 |
| A member reports the kernel's count too | 1,351, 1,593 | 1,239, 1,384 | 5.1 |
| That, and its worst share counts against it, fading over 30 s | 1,351, 1,593 | 1,034, 1,231 | 3.0 |
| Only: a task that is slower than usual is expected to get slower still | 1,255, 1,477 | 1,090, 1,183 | 6.0 |
| All, with 850 | 1,278, 1,477 | **926, 950** | 3.9 |

**With `--crowd --burst-ms 6` nothing gains:** 1,002 ms before and 1,014 now, with 9 copies in 80 blocks against 2. Each node's share is drawn afresh there, so its past says nothing.

The samples of the run's 21 most robbed shards were also played in the simulator, in bursts of 6 ms, with all changes of 850 to 852. The median shard's p99 went from 1,012 to 994 ms, and the worst from 1,155 to 1,091. Leads moved 16 times in 54 s, and at most twice on a shard. Those same shards had up to 1,551 ms at their callers, so the simulator leaves much out.

On real processes, `scripts/stolen.py --regions --shards 2 --one-way --rate 3000 --seconds 50 --spell-ms 3000 members:2:60` had a p99 of 1,243, 1,166 and 1,192 ms, against 1,320, 1,284 and 1,342. Calm had 957 to 971 against 963 to 966, and the same CPU a block. That was a near-final build, in turn with 6b93d850, on eight quiet cores with no steal.

## What failed

- **Remembering slow tasks,** and not only admitted theft, kept a prover out after its trial had shown it mended. Several scenarios forbid that.
- Counting every variation over 5% as a risk raised the median shard's p99 in the replay by 18 ms. It now takes 15%.
- Copying without regard to the copier's own risk doubled the copies for 10 ms. Pulses every 50 ms, and one task's forecast for its sibling, again gained too little.

## What stands in the way

The first spell. A first segment takes 524 ms, and a copy must begin it again, so a prover that turns slow halfway still costs its block 200 to 500 ms.
