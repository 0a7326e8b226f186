# 188. Rolling between two real builds

[Levels](082-levels.md) had been tried only with one binary that pretended to a level. [New keys](187-new-keys.md) are a real one, so the pretence is gone from the program.

`python -m testing.review.keyed.rolling OLD NEW --seconds 90`, with release builds of 58e4a917 and 366f479b, which differ by level 3 alone. There were 15 nodes and two tellers on 32 otherwise idle cores, with 1,000 keyed payments a second and the default proofs.

| Step | Credit p99 in three runs, ms |
|---|---|
| Nothing happens | 899, 900, 900 |
| Forward | 915, 925, 912 |
| Back | 892, 918, 906 |
| Forward, with one member of each committee down | 986, 960, 971 |
| The switch, while the command and all three leaders are killed | 916, 915, 924 |
| The three old members return, are refused, and are upgraded | 931, 915, 889 |
| A main member and a shard's member are killed, and replaced with new keys | 920, **2,126**, 1,126 |
| All of those steps | 926, 950, 930 |

All 269,055 payments were credited once, and every balance was as they implied. A roll took about 10 s.

**The last step missed the limit of 1.5 s in one run,** so that run failed. The cause was not found. A block whose prover is killed is proved again, and so is one that the old key has endorsed, and either would add about a second.

The script is not in CI, which has one build. There a ledger at level 2 is rolled and switched through crashes, but no old build meets a raised node.

## Planted bugs

`struck-key-still-counts` was caught by the ledger's tests. `pool-outlives-a-key` was missed at first, even by seven storms, because it shows only once a member that holds the voided candidate leads. The scenario now makes that happen, and catches it.
