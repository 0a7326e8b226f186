# 257. Check regions, the store and rebuilds from outside

**Problem.** [The last verdicts](214-checking-the-market.md) left 23 of 178 promises unchecked. No outside check had met regions, a real S3 server or a rebuild. The list lacked 15 promises, and D89 had gained two exceptions, which are now taken out again.

| How to judge a rebuild | For and against |
|---|---|
| Let callers wait only for finality | Then nobody holds a lost acknowledgement, which is where the traps are. |
| Excuse every answer near the loss | That would hide a final payment that is lost. |
| **Count as unknown only what was not final,** from just before the loss until the new machines start | Built. The usual judges run on all the rest. A credit that was shown in that span need not show in later reads until it is sent again. Statements are not read during the story. |

**What it found in b3b0b9a7.** Both are fixed in 71e6aae3.

| Fault | Before | After |
|---|---|---|
| Five frozen members woke after their shard was rebuilt (D7, D77). | They confirmed stale reads for all the 37 s that they were asked, and wrote to the store. A new member did not heal in 300 s. | All 60 reads are refused, and the shard heals. |
| A lost account's number went to another name (D127, known). | 4 of 649 | 0 of 569 |

**Each judgement can fail.** Ten new lies are put into the record of `--wide`, and up to 21 into the soak's. D124 and D127 also failed on the older build. Judgements that are made on the spot, which are the trials, B42, B43, D39, D61, D106 and D109, have no lies.

## Verdicts on 71e6aae3

[Keys, regions, rebuilds and trials](../runs/results/keyed-71e6aae3.txt), [the older stories](../runs/results/promises-71e6aae3.txt) and [the soak](../runs/results/soak-71e6aae3.txt). They shared 32 cores with a full CI and a sweep, at load averages of 200 to 840.

186 of 193 promises were checked. None about money or answers was broken, apart from two false alarms of the check, which are explained below.

| Broken | Figure |
|---|---|
| D69, which is the open PR43 | Two tokens got 19,272 and 12,728 orders. |
| B44 | A lossy region caused three elections in two of six tries. |
| D61 | A leader that ran a sixth of the time stayed in two of four, at loads above 600. |
| B22 | While proofs lagged, the longest credits by thirds took 9.6, 25.3 and 29.3 s. |
| B45, B60, B63, D83 | In the soak's first four laps, a dead region cost up to 8.9 s, a lossy one 11.7, a second fault 10.2, and one machine 6.7. |

All but D69 depend on time, and the soak's calm p99 was already 4 to 5 s. So the machine may be the cause, and they are not shown to hold. With proofs of 1 s, one lap was starved throughout, and in another a dead region cost 8.6 s at a load of 112.

The soak's first 40 minutes credited 2,400,254 payments, with every balance right. By lap, a member had up to 148, 172, 164 and 164 MB of memory, and 94, 134, 173 and 216 MB on disk. The index grows for the whole key window, which is at least 64 minutes, so an hour cannot show the whole disk level. The rest was level. The whole hour credited 3,599,335 payments, with every balance right, and [its verdict](../runs/results/soak-71e6aae3.txt) has all six laps.

| Not checked | Why |
|---|---|
| B64 | It needs two builds with the same messages and different levels. |
| B65 | Its one run gave no verdict. |
| D52, D82, D125 | They need members that lie with their signing keys. |
| D66 | It needs a whole build and test run on two cores. |
| D126 | No client here signs a false `refund_of`. |

Checked only in part: B39 and B42 at one size, B57 without timing payments, B58 without forging by the old key, B62 without the index, D61 without a short disk, D72 only in overload, D83 without its last two sentences, D84 without five slow machines, D89 without trial accounts, and D94's first sentence.

## Runs that gave no verdict

- **Forged links, twice.** In `--pruned` and in `messages_are_altered`, a committee had no lasting leader for five minutes while all five members' links were forged. In the second, each member began about 290 pre-votes, and each tap got 11% of a core. The attack was never lifted, so B17 is not shown broken. Starved taps are the likely cause, and that is not shown. `--quick` can draw the same fault.
- `keyed --network` gave up when lost indexes of 2,585 blocks were not built again in 300 s, with the disk saturated. The first runs of both halves and of `--first` were stopped for that disk too. Later runs had their ledgers in memory.
- `--losses` ended when a member called an instruction unsigned, five minutes into a step that takes seconds. The cause was not found.
- An hour without the store, on b3b0b9a7: all 391,144 payments were credited, and a member's memory stayed near 100 MB. The store had not caught up after 300 s, so the run ended before it checked balances. No pace is promised, so the check now demands progress instead. It has not been run again.

An emptied or rebuilt member indexed only 3 to 8 stored blocks a second here, through a relay in Python at a load of 350. A week's key window has 1.3 million.

## What was wrong in the check

- A woken machine seemed to acknowledge payments. Its front door had passed them to the new committee, as the feed showed. Only `Node/Ask` reaches the old committee itself.
- Two SeaweedFS servers lost objects. They name sockets in `/tmp` for their ports, so network namespaces do not keep them apart.
- `old_disks_beside_a_member_that_stayed_up` called B6, B11, D27, D63 and D88 broken. Its payment had been answered with `is_final: false` at the call's timeout, and the story went on. It now waits for finality, and passes.
- D106 took `wait_timed_out` for a dropped call. All 34 had waited their full 60 s and were given their outcomes, which is now required of such an answer.
- A checkpoint of 12 MB on 896 MB of accounts was called large. The documents give each a 64th of the buckets, so the limit is now a fiftieth.
- Terms were counted as moves of the lead. It now counts elections that were won.
