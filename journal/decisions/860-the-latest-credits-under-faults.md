# 860. The latest credits under faults were lost in the caller's connections

## The problem

When region a is cut off, returns, or loses a fifth of its packets, no credit may be later than 5, 5 and 10 s. [At full size](700-the-full-size-under-faults.md) they were 7.0, 4.8 and 12.6 to 20.4 s, and at 6b93d850 they were 6.9, 3.1 and 9.7. Nobody had traced them.

## How they were traced

`scripts/region_faults.py` has one teller, outside the region, and delays messages above TCP. So a rig was made in which each region is a network namespace, and a relay between TUN devices delays and drops real packets. It had four shards at 1,500 payments a second with reads, proofs of 60 ms, SeaweedFS, and frugal tellers in a and b behind `--balance`. A patch had the teller print every step of a payment that took over 2.2 s. The rig ran on six shared cores, and is not in the tree.

| With a fifth of region a's packets lost each way, for 20 s | Latest at the caller | Longest inside a teller |
|---|--:|--:|
| 6b93d850, two runs | 12.1, 12.8 s | 4.1, 3.5 |

**The difference is the generator's timeout of 12 s, on one connection in TCP's backoff.** The health check took a teller's connections in turn, so it passed. The 5% of calls that may be hedged were used up by calls that were only a little late.

The run at full size agrees. **None of the 32 tellers took over 5 s for any payment that it answered,** through all three faults. At the cut, five generators had payments of 5.4 to 6.9 s. They were a few in a thousand, apart from the rest, and fell evenly on each generator's two shards. Which connections held them is not known.

| The cut at 6b93d850, in seconds from the start | |
|---|---|
| The cut is applied | 7.1 to 9.2 |
| The main shard and all 64 shards have new leaders | 8.6 to 9.3 |
| The slowest calls in the tellers' logs | 3.0 to 3.9 in all: up to 2.1 to the acknowledgement, and 1.2 to 2.9 after it |

**Wrong guesses.** I first looked for a wait on a dead verifier, on the gate's four seconds, and on the teller's five. None showed: the rig's cut cost 3.0 s, and 3.7 when it was applied over 2.4 s. The simulator gave 2.3 s with 16 shards, and 2.6 with 32 that were busy. Reading did find one such wait. A teller whose relay and leader both fell silent asked nobody else who leads, until its link timed out. That is mended.

## Options

| Option | |
|---|---|
| **The balancer pings a silent connection, and ends it after 1.2 s** | Chosen. A dial that takes as long gives its calls back, and goes on. |
| The teller closes a connection whose bytes are not acknowledged | Not built. It would also cut distant callers and slow readers, and its reset is as easily lost. |
| Cap TCP's backoff with a socket option | Not built. It needs Linux 6.15, and unsafe code. |
| Hedge more calls | Not built. That feeds an overload. |

This changes the measuring tool, and not the ledger. A real caller behind a balancer that does not ping still waits for TCP, so the manual now asks for pings.

## Results

| Rig, latest credit in s | Loss each way | Loss of what a sends |
|---|---|---|
| 6b93d850 | 12.1, 12.8 | 7.6, 3.9 |
| With pings | 6.4 | |
| With [861](861-leaving-a-lossy-region.md) as well | 5.6, 4.2 | 3.1 |
| With [862](862-a-surge.md) too, on new seeds | 6.3 | 3.6 |

The runs were not taken in turn, and the machine's load was 30 to 170. With the last build, the cut cost 2.5 s and the return 2.0. None of this has run at full size. The two old runs of the last column had other sizes, and a store that was down.

## What stands in the way

The cut's margin is thin. Tellers' own slowest calls take about 4 s, with a cut that takes 2 s to apply, and a call at a teller in the lost region first waits a second to be resent.
