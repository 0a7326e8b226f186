# 276. The seeds that were left

The sweep of 0f77c639 failed three of 7,200 plain and 5,000 harsh seeds, and two `--mixed` seeds were open from [261](261-the-last-sweeps.md).
Each fix was tried on top of 17a45b4b, where the seed's trace is unchanged until the fix acts.

| Seed | Showed as | Cause | End |
|---|---|---|---|
| plain 10002552, 10006881 | P1 | The oracle [took another entry for the record's](../bugs/si16-a-record-put-down-to-another-entry.md). | fixed |
| harsh 10102974 | no finality | A member [put off its campaign for ever](../bugs/co73-yielding-to-a-member-that-cannot-win.md). The guess that it needed all six link faults was wrong. | fixed |
| mixed 168 | no answer in 15 s | a slow object store | known issue |
| mixed 226 | stays in `filling_history` | unequal `objects.local_blocks` | known issue |

## Finding a record's entry

| Option | Why not |
|---|---|
| One more exception in the order of precedence | It had needed three, and each new kind of step would need more. |
| Accept any entry that holds a possible cause | It raises no false alarm, but an old lookalike vouches for a record that is on one disk. |
| Execute the log in the oracle | The oracle must not use the transition function. |
| **Match the piece's time, and a possible cause** | Chosen. |

The planted bugs that P1 catches are still caught:

| Patch | Seeds that fail on P1 |
|---|---|
| `acknowledge-before-fsync` | 17 of the first 20 |
| `acknowledge-on-two-disks` | 15 of the first 20, and one more fails on P2 |
| `accept-a-bundle-twice` | 1 of the first 60 |

The oracle now also catches [ST6](../bugs/st6-false-log-entry.md)'s answer from an entry with a false time, before that expected failure's own assertion does.

## The mixed seeds

Both still fail at 17a45b4b, with nothing lost or false. Two scratch builds confirmed their causes. Neither change was kept, since each would loosen the test.

- **168.** With more patience, the proof of a balance at block 4 comes after 18.6 s, and the seed passes. One step makes 12 calls to a store that takes 1.5 s for each. The simulator charges a whole job at the speed that the store had when the job began.
- **226.** `new_settings` gives restarted members the default `objects.local_blocks`, where their colleagues have evicted all but one block. With the setting kept, the seed passes.
  A main member fills no hole from the store, because a main record's headers can be checked only by making a cut. That was not built.

## Fresh seeds

With both fixes on 17a45b4b, 1,700 plain, 400 harsh, 80 hostile and 80 regional seeds passed. So did 100 mixed ones at f5de67a3. That is too few to show a failure that comes once in 4,000.

**The whole sweep then passed on 6f1112c0,** in 13.1 core-hours. No seed had been used before, and none was run twice. [Each chunk has a line](../runs/results/sweep-6f1112c0.txt).

| `kedge-lab` | Seeds | Failed |
|---|---|--:|
| `sim` | 13000000..13020000 | 0 of 20,000 |
| `sim --harsh` | 13100000..13105000 | 0 of 5,000 |
| `sim --hostile` | 13200000..13201000 | 0 of 1,000 |
| `sim --regions` | 13300000..13301000 | 0 of 1,000 |
| `tamper --cases 20000` | 13000000..13000050 | 0 of 1,000,000 |
