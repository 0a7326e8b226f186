# 297. Every promise on one commit

**Problem.** [The last verdicts](257-regions-the-store-and-rebuilds-from-outside.md) left seven promises unchecked, and several checks never ended. Those about time were made on a starved machine, and so showed nothing.

`python -m testing.review.whole` now runs 17 checks on one build and adds up their verdicts. It adds each run to its check's log, so a later run cannot hide a failure. The checks of time ran first, with nothing else on the machine but three soaks.

## Verdicts on 6f1112c0

**All 196 promises were checked. 191 held and five were broken.** Here are [the sums](../runs/results/whole-6f1112c0.txt), and [each check's output](../runs/results/whole-6f1112c0-checks.txt). Every ledger was in memory, so no sync cost any time.

| Broken | Figure |
|---|---|
| D128 | A payer moved off a rebuilt shard before it paid again, and its next payment got a lost transfer's id. Without a move, no lost id was given again. |
| D69 | Two tokens got 19,816 and 12,147 orders ([PR43](../bugs/pr43-large-batches-got-fewer-orders.md)). |
| B44 | A lossy region caused three elections in one of seven tries. |
| D61 | A leader that ran a sixth of the time stayed for all 12 s in one of seven tries. The machine had cores to spare, and the cause was not found. No credit took over 1.7 s. |
| B64 | All 109,628 payments were credited. But p99 was 1.3 to 1.9 s in rolls and 2.5 s with new keys, against a limit of 1.5 s. The other checks kept 85% of the machine busy, and calm p99 was 1.2 s. |

These had been broken on the starved machine, and now held. Each figure is the worst of seven tries, or of two for B22.

| Held | Worst | Limit |
|---|--:|--:|
| B22: a credit while proofs lag | 16.5 s | 25 s |
| B45: a credit when a region dies | 3.2 s | 5 s |
| B60: a credit with a lossy region | 6.0 s | 10 s |
| B63: the pause when a survivor crashes | 0.63 s | 2 s |
| D83: the pause for a killed leader, and for a paused or cut one | 0.18 and 0.64 s | 0.6 and 1 s |

"Held" overrules no known issue. Other drills break B60, B22 still breaks while provers are starved, and D89 has an exception that the check does not try.

Those that [257](257-regions-the-store-and-rebuilds-from-outside.md) checked only in part still are. So are three of the new ones. D66 runs `kedge dev` on two cores, and not the tests. D52 has false headers and amounts, but no lies in Raft. D82 does not use the authority's key, and its audit fails because honest members cannot serve the false root. B64's earlier build was 17a45b4b with its highest level lowered. A ledger also rolled from the real 17a45b4b, back and forward, with all 79,990 payments credited and a p99 of up to 1.6 s.

## The hour, and the key window

The hour on 6f1112c0 credited 3,598,907 payments, with every balance right and proofs of 200 ms. Another hour, with no object store, credited all 364,458. Both had a raised priority, at load averages of up to 400.

| Lap | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Calm credit p99, ms | 1,166 | 985 | 914 | 897 | 916 | 882 |
| A shard member's memory, MB | 128 | 141 | 139 | 148 | 144 | 146 |
| Its disk, MB | 96 | 138 | 180 | 222 | 264 | 306 |
| Of that, the index | 21 | 64 | 106 | 147 | 189 | 231 |

The index grows for a whole key window, so [a soak of 132 minutes](../runs/results/soak-17a45b4b.txt) ran on the earlier 17a45b4b. **A shard member's disk peaked at 390 MB in the eighth lap, and then fell to 384, 377, 361 and 353.** Its first six laps were starved, so their times mean little. Its judge also objected to three sizes:

- **B62, disk.** Each main member went from 34 to 51 MB after 78 minutes, with a third log segment, and stayed there. The log uses its segments again, but this run does not show that three are enough.
- **B62, memory.** One member went from 132 to 158 MB. It had been restarted just before the first of those laps, and had 157 MB earlier.
- **D38.** One sample of 7,542 was over its budget, with 193 MB against 190, just after the store had failed. The cause was not looked for.

## Each new check can fail

| Check | How that is known |
|---|---|
| D82: false headers with real keys | The same header is anchored once two verifiers sign it too. |
| D125, D129: one member lies about amounts | The same lie works when all five tell it. D129 broke in 6 of 10 turns on 17a45b4b. |
| D126: false claims to be a refund | A true claim, made in the same way, is shown as a refund. |
| D128: lost ids | It broke for 20 of 20 on 17a45b4b. |
| D130: a longer key window | On 17a45b4b, no key was answered in 300 s. |

## What was wrong in the checks

Somebody else read each of the changes below.

- **The second half crashed** in protobuf, which is [PR63](../bugs/pr63-the-check-crashed-in-protobuf.md).
- **`--pruned` and the second half stalled** behind a starved tap, which held heartbeats back. Both ended once the tap was changed.
- **`--losses` called an instruction unsigned.** A challenge is good for one instruction and for a minute, and the story runs `kedge lead` beside its own instructions. That is from reading, since the record was gone. It now signs again, but only for a new challenge.
- **`--losses` wanted a stranger's order refused even if its nonce was used.** Since rekeying was added, any signer is told what took a nonce. That answer now passes if it names another order.
- **`--losses` reported finality with no main shard.** Its story assumed that a paused seat was still active, but `kedge replace` had taken 9 s. So the seat was excused, and four members rightly went on. They now restart first with a long time to excuse. A first fix raised only `excuse_silent_ms`, and failed when the command was made to take 10 s more. Raising `excuse_closed_ms` too passed that trial.
- **`--first` failed on 6f1112c0,** in 3 of 40 tries to fill a node's streams. Starved, it opened them more slowly than the node closed the unread ones. At one every 0.4 s, a token never had more than 24 of its 48. With unread streams left open, the 49th is refused, so the story now does that. It then passed, and both runs are saved. With a far busier feed, streams would run out of buffers first.

`--losses` still needs spare cores. On a starved machine no proof may get a backup, and the run then fails as too short to count.
