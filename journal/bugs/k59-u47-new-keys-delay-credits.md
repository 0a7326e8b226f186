# K59, U47. Credits are late while members get new keys

**These bugs are open.**

**Found by** runs on real processes, with a p99 of up to 2.5 s on a busy machine (K59), and 2.1 s on an idle one (U47).

The simulator shows delays of the same size. Members of the source shard get new keys in turn, and each is killed and started with its key.

| Machines | Members | p99 in calm | With new keys |
|---|--:|--:|--:|
| Idle | 2 | 0.95 s | 1.53 s |
| Idle | 5 | 0.95 s | 1.94 s |
| Each step waits 10 ms, and proofs take a tenth longer | 5 | 1.30 s | 3.01 s |

A block that an old key has endorsed is proved again, which is the likeliest cause. No fix was built.

`new_keys_keep_credits_within_a_second_and_a_half` and `new_keys_keep_credits_within_a_second_and_a_half_on_busy_machines` are expected to fail.
