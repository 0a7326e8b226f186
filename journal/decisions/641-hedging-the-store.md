# 641. Hedge the store with a deposit

## The problem

A block is final only once it has a copy outside its committee. The store usually has it before the proof ends, but the slowest 1% of candidates waited 600 to 1,100 ms at full size. A block was deposited only after a second.

| Run | Candidates that waited over 100 ms | Waits given up | What the store did |
|---|--:|--:|---|
| 600,000 a second, 6 hosts | 11% | 66 | Main members took in about 1.4 GB of deposits each, in 30 s |
| 300,000, 12 hosts | 20% | 132 | The host of SeaweedFS's one filer was 12 to 18% idle, and lost up to 45% |
| 600,000, 12 hosts | 4% | 65 | It fell behind by 34 blocks a shard |

The third row is the lesson. Each shard gave up once, and by the bytes that main members took in it then deposited most blocks. Anchoring took 92 ms all the same. In the second row shards caught up, stopped depositing, and waited a second again. **Deposits were cheap, and waiting to begin them was dear.**

The store's limit there was calls, and not bytes. By reading the code, a block costs about 30: two writes, five looks and their reads of the id, and four reads by each of five members.

## The options

| Option | Verdict |
|---|---|
| Write again after twice the usual wait | It is the usual cure for S3's stragglers. But it goes to the same gateway, adds to an overload, and SeaweedFS locks an object while it is written. Not built. |
| Upload pieces while the block is open | The object's name has the header's hash, and it holds the records. It needs a new stored format. |
| Hedge after twice the usual wait, for a quarter of the blocks | Built first. A store that is always slow has a long usual wait, so it would have done nothing in the second row. |
| **Hedge after 200 to 300 ms, and ration only hedges that lose** | Built. If main members are the slow ones, the store wins, and they get a quarter of the blocks at most. |
| Two of five members do not read blocks back | It saves a quarter of the calls. But they would learn of each block up to 10 s late, which is when the alarm sounds. |

An ordinary deposit settles for one copy after 3 s, and for none if three refuse. A hedge must not, since the store may be about to take the block. So it counts only with three copies.

## What it gains alone

In the simulator, a call to the store takes 400 ms during one block in eight. The longest credit is 1,147 ms with `objects.hedge_percent = 0`, and 813 with hedges, which is what it is in calm. It has not been timed on a real store.

Three smaller changes were not timed:

- A main member asked the store about all shards' blocks in one job, so one slow object held up every shard. Up to four jobs now overlap.
- A follower reads blocks back three times in each `objects.sync_ms`, and not for each block. That saves about 6 calls of the 30.
- A main member that has passed on all its deposits pauses for half a second.

## What stands in the way

A deposited block costs the store about a dozen more calls, since each of three holders reads it and its anchor back before dropping them. So hedges keep finality quick, and do not help a store that is too small to catch up. Dropping a deposit on three members' signed words would.
