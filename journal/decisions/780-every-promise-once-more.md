# 780. Every promise once more

## The problem

The last whole verdict was [of 6f1112c0](297-every-promise-on-one-commit.md). Entries, debts, spares, passes and the leader's window came after it, and [the check of entries](690-checking-entries-that-travel.md) left 34 promises unchecked. Nobody had tried a partial restore amid entries, a converted overdraft, or late anchors under a flood on real processes.

## Verdicts on a7f56145

**Of 213 promises, 207 held and three were broken. B62, B65 and D68 were not checked on this build.** No check found a wrong answer. Here are [the sums](../runs/results/whole-a7f56145.txt) and [each check's output](../runs/results/whole-a7f56145-checks.txt). One fix of the product, in how a lost segment is dealt again, came after this build, and the check was not repeated on it.

| Broken | Figure |
|---|---|
| B22 | In the first half of `promises`, at a load average of 393, no credit was timed in the last two thirds of the story of dear proofs. Alone on 12 cores, the same story held. |
| B64 | A real 1858dafc rolled forward, back and forward, and switched, with all 150,066 payments credited. Every step's p99 was within 1,162 ms, but for 1,795 ms while two members got new keys. The limit is 1,500. An earlier run beside a full CI had 4,094 ms, and 2,076 ms when calm. |
| D69 | Two tokens got 19,741 and 12,259 orders, as on 6f1112c0 ([PR43](../bugs/pr43-large-batches-got-fewer-orders.md)). |

The machine was never quiet. The checks of time had 12 cores, a raised priority and a real disk, while the others ran in memory on the other 20, beside simulations. In the two halves of `promises`, seven waits passed their 25 s, so those runs show answers and not time. Each figure below is of one try.

| Held | Figure | Limit |
|---|--:|--:|
| B45: a credit when a region dies | 3.6 s | 5 s |
| B60: a credit with a lossy region | 6.1 s | 10 s |
| B63: the pause when a survivor crashes | 0.92 s | 2 s |
| D83: the pause for a killed leader, and for a paused or cut one | 0.20 and 0.64 s | 0.6 and 1 s |

Five trials did not take hold:

- **D68 was not shown,** in four tries. Under a flood of credits, the flooded teller sent the full shard almost none of that shard's own orders for about 8 s. Other callers' orders were acknowledged there within 0.15 s, so the shard was not at fault. Why that teller or its load held them back was not traced. On 53b4e6d0 the trial broke narrowly, with 21,884 credits from one source and 17,466 from the other.
- A rebalance outlasted its load, an entry passed its deadline during a rebuild, and no command got past lying members within its one second. Each took hold at a second try, and both tries are in the output.
- One backup was meant to catch a bucket on its way, and did not.

## What ran only on 53b4e6d0

These ran at load averages of 200 to 600.

| Check | Result |
|---|---|
| [An hour with faults](../runs/results/soak-53b4e6d0.txt), with proofs of 100 ms | All 3,599,064 payments were credited, and every balance was right. **B62 was broken:** a member's memory grew from 195 to 219 MB in the last two laps, where 10% is allowed. D38 broke in 114 of 3,367 samples, by up to 23%. Most promises about time broke too, with calm waits of 7 to 19 s. Starvation may explain all that, but no quiet hour shows it. |
| An hour with no object store | B65 held, with all 363,112 payments credited. |
| `--first`, `--pruned` and `--losses` | No violation. `--losses` did not count, since no proof got a backup. |
| Both halves of `promises` | Only B22 broke, with starved provers. |

## What was found

| Find | How | Now |
|---|---|---|
| After a partial restore, an entry could stay half paid. A leg whose payer and payee were both on the lost shard was in no list, and the key said "carried out". That hit 12 of 183 entries in one run. | `trials lost_entries`, in which callers follow the manual, and each leg has a payee of its own | Fixed ([721](721-an-entry-goes-by-its-decision.md)). It holds with two lost shards, and with moves since the last whole backup. |
| A refund by position paid back another leg than its caller had seen. An entry in flight left out a step whose amount was not yet known, and showed later legs in its place. | `travels`, by chance, in three refunds. A rule of its own then broke in 319 of 5,229 answers. | Fixed in a7f56145, and listed as D147. |
| A restore of 16 million accounts took 2,129 MB, so the earlier 2,065 MB was no accident. | `trials operating` | Fixed for that case ([723](723-a-restores-memory.md)). B39 stays open for two others. |
| A member of a rebuilt shard stayed "filling history". | `trials credentials`, on a build from before the fix | That was FH1 ([724](724-a-file-that-stays-is-filled.md)). |

## Delays that were not traced to the end

All were seen at load averages of 200 to 600 on 32 cores. None gave a wrong answer.

- **The tail of a surge.** In two of three runs, about 21,000 of 2.4 million payments had no answer 280 s after the flood, though the audit showed nothing in flight. Their resends waited for the rebuilt shard to tell of old credits, and in the second run they ended at about 800 a second.
- **Resending a change of a funded limit.** One got 503 or 504 for over 300 s under faults, which ended a run of `keyed`. Such resends also take most of the time in which `keyed --wide` closes its books. They probably search the account's evicted history for its lender each time.
- **A read of a hold** had no answer for 300 s in one run of `statuses`. The check did not keep its last attempt, and now does.

## What was wrong in the checks

Somebody else read the first three changes, and found them as strict.

- The stories of rebuilds assumed that a block is final a few seconds after its acknowledgement. On a starved machine four entries were not, and were rightly lost. The stories now wait for that.
- `keyed --upgrade-from` gave `kedge migrate` a flag that only `kedge node` takes, so B40 to B42 could not be checked.
- Two stories moved the store away while a write could make its folder again.
- `keyed` still let a plain feed be refused at an entry's record, which the manual no longer allows.

**Wrong guesses.** I first took the surge's tail for a hang, and the wrong refunds for a lost id that had been given again. The first trial of partial restores also blamed the product for credits that were only not yet anchored.

## Others' changes to tests

| Change | Judgement |
|---|---|
| 02da8a11, 1ad35729, 9058257e: the eight checks of [690](690-checking-entries-that-travel.md) | As strict. D88's story now also requires progress beside one silent shard. |
| 4fcd8cdd: `keyed` learns entries | Looser in two ways. It let a plain feed be refused, which is now undone. It does not judge the reason of a decline at an exchange's second leg, which remains. |
| 0dced75e, 5ff86be0: the proxy learns probes | As strict. Without them, probes went past the tests' faults. |
| 5f5c1ba5: `stagger.rs` | It pins the new behaviour exactly: a lone order is held 63 ms, and no longer 20. No test has blocks that are not cut. |
| fe041614, 77dd143c, 5537400e, 6e993246, 580d7aad, b3392c15, 718995c2 and its parents | As strict |
| 1396307b, 8cda0c98, 4e9f0f3d, 79eabab1 and 4bbfe4ff, with their parents: the tests of the fixes | As strict or stricter. The proxy's links now carry the operator's token, so they cannot show a teller's token refused. No test did. |
| 01495b9d: the simulator's audit of a currency that is not yet issued | Stricter |
| 8ee00320: the oracle of streamed proofs | It has one more excuse, for what N8 allows, and a unit test bounds it. |
| f8a4212c: healing's `after_ms` goes from 1 s to 9 s | The old setting told the healer to do what failed the test. Every assertion stays. It no longer needs a spare to be heard within a second, which nothing promises. |
