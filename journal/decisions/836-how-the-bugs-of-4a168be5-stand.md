# 836. How the bugs of 4a168be5 stand after the first landing

## Each bug

| End | Ids |
|---|---|
| Fixed, of the release | ZC1's reported cases, U1, ZE1, ZF1, ZE2, ZE3, ZF7, RF1, ZF9, ZF10, ZF12, ZK6, ZL1, SU9, SS1; ZR4, ZR7, ZE6, ZE16, ZK2, ZE4, SU11, ZE5, SU8, ZR1, ZE7, ZL2, ZE11, ZE10, ZE15, ZF6, SU17, SU10, SU16, ZE14, ZS2, ZR3, ZU5, OU12; ZO6, ZO2, ZO4, ZO5, ZO8, ZF11, X18; ZK1, ZK7, CN22b, ZF3, X9, U16, ZF5, ZU3, ZU6; ZC2, ZW1, ZW2, ZW4, FH2 |
| Fixed, found since | LV1, YA1 to YA5, YB1 to YB8, YC1 to YC5, YD1, YE1, YE2, YE5, YF1, YF2 |
| Narrowed | ZC1, ZK8 (YE3 is left), ZK4, ZF2, ZF8, ZO1, RK1, X10, X11, X6, X3, X8, OU11, ZF4, SU14, K22, YE4 |
| Open, and new with these fixes | YE6, YF3, YF4, YF5 |
| Not reached | TO6, K21, X13, X5, X7, X12, X20, the leaks between tokens, healing, and the other stalls |

[The known issues](../../docs/reference/known-issues.md) describe all that is not fixed.

## What testers found

Three testers of 594fa110 found 18 bugs, most in entries that travel. Three testers of the fixes then found 12 more: one in the core, six in payout files and payees' keys, and five in restores. The fixes of YE1, YE2, YE4, YE5, YF1 and YF2 have had no new tester, and nor have those of ZF5, ZU3, ZU6, SU14, X3, X8 and the guards of entries.

## Weak evidence

- Many new tests were not seen to fail without their fixes, though their bugs' scripts were. Few were repeated five times.
- Some scripts no longer reach their case. ZF10's needs a capture with no `by`. CN6, CN22, CT1 and ZF3 need the new flags of payout files. Copies with those changes pass.
- A second reader found the tests of payout files weaker in five places. They no longer cover a run's returned line, an unnamed file of numbers, a line that is changed in payee, amount and spelling, a no-break space, or the word "returned" in one error. Those cases are still to be put back.
- A seeded test of restores passed once, and is not in the tree.
- [The changed fault test](../../crates/committee/tests/committee/random/dead_machines.rs) of dead machines had a second reader, who found the old one wrong.

## What the fixes cost

`scripts/cost.py` ran a675c9ba and 4a168be5 in turn on 32 quiet cores, three times each for 10 s, with four shards, one teller and `--reads 1,1,0.01`. Every balance was right.

| Load | Measure | 4a168be5 | a675c9ba |
|---|---|--:|--:|
| 18,800 a second, proofs of 1 ms | Members' CPU a payment, µs | 223 to 245 | 199 to 216 |
| | Teller's, µs | 149 to 162 | 147 to 158 |
| | Credit p99 on the worst shard, ms | 560 to 566 | 565 to 568 |
| | Balance p99, ms | 31 to 32 | 24 to 25 |
| 37,600 a second, proofs of 1 s | Members' CPU, µs | 162 to 166 | 146 to 149 |
| | Teller's, µs | 109 to 118 | 102 to 118 |
| | Credit p99, ms | 966 to 1,376 | 982 to 1,495 |
| | Balance p99, ms | 55 to 159 | 36 to 170 |

In the second load, waits followed the host's steal, which was 1 to 8%. The newer build also has the work on speed of 594fa110, which can hide a small cost of the fixes. The pause when a leader dies was not measured.

Some calls wait longer by design, and none of those was timed. A payee's capture waits for one more finality, and a credit to a bucket that has just moved is told only once it is final.
