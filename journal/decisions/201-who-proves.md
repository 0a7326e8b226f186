# 201. Who proves, and what a lost region did to it

## The problem

Many rules changed the leader's view of its provers, each in turn. On real machines, credit p99 had stayed above 2 s while a region was away, and its return was a second outage. The simulator showed neither, since processors cost nothing there.

## One function

`Facts::next_step` now reads the leader's view and names one step, and `steps.rs` alone applies it. The rules are gathered and not fewer. [061](061-one-policy.md) says which tests of liars need each. Taken alone, this changed the result of no test.

## The drill with costs

`--check-us` and `--verify-us` charge for each operation, so 10 payments a second can take as long as 4,700. Limits in bytes are not scaled, so this shows neither checkpoints being fetched nor full links. One simulated run each:

    kedge-lab regions cut-off --shards 64 --verifiers 6 --rate 10 --seconds N --check-us 6600 --verify-us 3500

| Credits, ms | Before, N = 12 | With the first two changes, N = 6 |
|---|--:|--:|
| Longest when the region is lost | 3,541 | 3,422 |
| p99 from the tenth second | 2,080 | 1,755 |
| p99 after its return | 3,358 | 1,745 |
| Longest after its return | 4,764 | 2,065 |

| Cause | Change | Its gain alone |
|---|---|---|
| A block was proved whole if its segments would end after 750 ms, counting the tasks ahead of them. Three provers nearly always have such tasks, and a whole proof made the next block whole too. Blocks over half full had the same trap at 500 ms. | Cut if that ends sooner than a whole proof, and rested provers could keep the pace. The pace may be as much longer as the block has room to grow. | At 64 shards, the longest credit of each second without the region fell from about 2,100 to 1,800 |
| A member that stopped declining turns was taken to have executed every block. One that returned was made the gatherer, with seconds of log to check. | Pulses say how far it has executed. | The longest credit at the return fell from 3,077 to 1,942, at 8 shards |
| The far member stopped proving as soon as three faster ones were heard, though two could not prove yet. | Only members that have executed as much count. | From 1,922 to 1,524, at 4 shards |
| Shard 0 sealed its first block after a pause at once. One round cannot be cut, so the next block waited for a whole proof. | That block stays open for an eighth of an interval, if blocks are cut at all and a second order comes within 2 ms. Waiting 20 ms for one failed two fault tests, and waiting with whole proofs two more. | Not timed |

With a fifth of a region's packets lost, a lead often went first to its equally lossy neighbour. A member that lags now takes over from no slow leader. The drill adds up the most moves of each phase, even of different leads, and that sum was still 3 for one seed in eight.

The credit of 8.3 s on real machines was not reproduced.

A wrong guess: that the leader should prove in place of the far region. It changed no byte, because the far member already declines its turns, and was taken out.

## Real processes

Four shards at 4,700 a second each, on 32 quiet cores, with the first two changes. `kedge-lab scenario drill NAME`:

| Drill | Runs | Result |
|---|--:|---|
| `regions` | 1 | Credit p99 1,160 ms, worst shard 1,194, acknowledgement p99 46.5 |
| `region-lost` | 3 | Longest credit 2,647, 2,770 and 2,647. p99 from the tenth second 1,678, **1,706** and 1,661. After the return 1,360, 1,472 and 1,363. Each lead moved twice. |
| `region-second-fault` | 1 | The shard paused for 488 ms |
| `leader-throttled`, no delay, 5,000 a second in all | 1 | Acknowledgement p99 11.0 ms, and 11.3 in calm |
| `follower-restarts`, the same | 1 | Credit p99 913 ms, and 915 in calm |

A lead that goes home still holds acknowledgements for 130 to 150 ms. Draining, the vote, the first commit and the payment's own commit each take a round trip.
