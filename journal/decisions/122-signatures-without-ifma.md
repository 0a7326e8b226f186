# 122. Signatures without IFMA

## The problem

Without AVX-512 IFMA, the seven checks of each signature were about 175 of a payment's 261 µs. Half of a check is the square roots that decompress two points.
And a leader checked on one thread, which capped a shard near 40,000 a second. Curve arithmetic must come from maintained libraries.

## Hints failed

A leader could send each point's other coordinate, which takes a few multiplications to check. Dalek cannot make a point from coordinates. `ark-ed25519` can, but adds too slowly.
These are µs a signature, with six keys for ten signatures: the least CPU time of five tries, in a throwaway program.

| Batch | 32 | 256 | 850 | 4,096 | 15,000 |
|---|--:|--:|--:|--:|--:|
| dalek with AVX2: roots | 6.9 | 6.9 | 7.0 | 7.2 | 7.5 |
| its sum | 8.6 | 8.7 | 6.9 | 6.1 | 6.1 |
| arkworks: checking hints, and its sum | 59.1 | 27.8 | 19.3 | 12.9 | 12.0 |

## What was kept

| Change | Gain, on two shards at 60,000 a second |
|---|---|
| The last 32,768 keys stay decompressed, in 7 MB. `ed25519-zebra` cannot take such keys, so the ZIP-215 equation is written over dalek, and zebra is the tests' reference. | The leader, whose batches did not change: 28.7 to 25.7 µs, in one pair of runs. It gains nothing if payers do not recur. |
| A follower lets signatures pile up for a third of the time until the next seal, and not for 25 ms. | Four followers: 75 to 83 µs without, 70 to 76 with, in six alternate pairs of this change alone. |
| The arithmetic libraries are built without overflow checks, as they are released. Kedge's own code keeps them. | Roots: 8.0 to 6.9 in the program above. In a ledger at most 3%, which is within the noise. |
| A leader that is behind shares a batch among threads. | At 85,000 a second, acknowledgement p99 went from 8 or 9 s to 81 to 156 ms, with the other changes. A member of two cores has one thread, as before. |

## A wrong guess

That the longer bursts of checking made provers look slow, and caused a long credit wait in two runs of three. That wait came with the old rule too.
