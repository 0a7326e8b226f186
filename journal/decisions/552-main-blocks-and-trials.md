# 552. Main blocks on their way together, and a trial that ran too hard

Both come from the full-size run.

## Anchoring

From a candidate's sending to its anchor in the shard's log took 115 to 135 ms at the median. Between regions a round trip to a majority is 20 ms:

| Step | ms, computed |
|---|--:|
| To the main leader | 0 to 10 |
| Waiting for the main block before, which took 27 | 13 |
| Committing the block | 22 |
| Telling followers so, and getting their signatures | 21 |
| To the shard's leader | 0 to 10 |
| Logging the anchor | 22 |

The leader now proposes a block every 10 ms on top of those that are on their way, up to four. Each member still checks every candidate against what has really been applied, so a wrong assumption only leaves candidates for the next block.
That should save 10 ms on average, and makes about 60 main blocks a second in place of 37.

    kedge-lab regions --shards 16 --rate 10 --verifiers 3 --seconds 3

Credit p50 went from 798 to 783 ms, and p99 from 1,062 to 1,019, in one simulated run each. The two builds also differed by twenty minutes of other changes, so take only the computed 10 ms as this one's.

| Not built | Gain | Why not |
|---|--:|---|
| Receipts leave on the checked anchor, before it is logged | 22 | A payee could show the money while the payer's shard still says that the block is not final, and for seconds if its leader dies. The main shard's check for old disks would also have to ask destinations. |
| Members sign a main block once they have synced it | 21 | One liar and two members could then certify a block that never commits. |
| Followers count commits among themselves | 18 | Every rule of rejoining that discounts an acknowledgement would have to hold at followers too. |

The rest of the measured time is unexplained. Main members also took in 60 to 160 MB of proofs a second, on the links that their own log uses. The step's p99 includes waiting for the shard's previous block.

## The checkpoint thread

It took a fifth of a core on each member, at 15.6 million accounts a shard. On one shard of 6 million it took 22 µs a payment, and over half of that went to reading and decoding `accounts.bin`.

    scripts/cost.py --shards 1 --accounts 6000000 --seconds 22 --run '--rate 9400'

That is the trial, which loads a checkpoint in up to 32 steps and reads all of it for each. A step came beside every checkpoint, so all five members did that for their first three minutes, and then rested for two hours.
Steps are now spaced to 40 MB a second. **This saves no work.** It spreads the same work over a quarter of an hour, which by arithmetic is 0.04 of a core, and keeps the checkpoint on the disk for that long.
Reading only a share's own rows would save most of it, but `accounts.bin` is not sorted by bucket.
