# 867. How the bugs stand after the work on speed

This follows [836](836-how-the-bugs-of-4a168be5-stand.md).

| End | Ids |
|---|---|
| Fixed | YE3, YF3, YF4, X3, X8, ZL4, and the rests of ZC1, ZF2, ZO1 and RK1 |
| Narrowed | YE4, YE6, YF5, X11, ZF4, ST3 |
| Found in those fixes by two testers, and fixed | YG1 to YG3, YG5, YH1 to YH3. YG4 is narrowed. |
| Found by two more testers, and open | YJ1 and YJ2, which are regressions, YJ3 and YI1 |
| Found in the work on speed, and open | FS1 to FS3, in [866](866-the-worst-shard-after-the-changes.md) |
| Tried and failed | K22 ([849](849-a-lease-was-tried.md)), K39 ([862](862-a-surge.md)) |
| Argued to have no fix | X10 and the rest of ZF8 ([848](848-what-is-left-after-a-disaster.md)) |
| Weighed, and not built | ZK4, X1, X4, X5, X6, X12, X13, OU11 ([842](842-wrong-answers-that-stay-open.md)), TO6 |
| Not reached | K21, TU5, RV10, X7, X20, the leaks between tokens, and healing |

## The open finds

- **YJ1.** Python's `_ensure_kept` and the node's `Premise::ensure_kept` read the feed, which needs an evicted block. The payer's statement would do. It came with the fix of ZF2, which paid twice, so that stays.
- **YJ2.** `trace_singles` and `tags_in_blocks` read blocks too. Both finds need the store down, and `objects.local_blocks` shorter than the key window.
- **YJ3.** A backup with no keys does not note which lost payments were made again.
- **YI1.** It showed in one record of mixed builds, and in neither pure one. The cause was not traced.
- **FS4.** In one run of CI, `kedge account max --json` failed within 0.1 s of its change, just after a payment to that account had come back. The change was final, and a resend replayed it. The test kept only stderr, which had no error, so the cause is unknown. It did not repeat in 65 tries. The test is about payout files, so its payee now makes room by paying, and every test now shows a failed command's status and stdout. That change had no second reader.
- A lead: `bootstrap` marks its rivals before it looks for its own nodes, so a slip in a folder that never ran could stop a live ledger that is switched off.

## Weak evidence

- `preloaded_segments_flood_no_link_after_a_congestion` is seeded, so it passes steadily. But 10 of 35 windows like the one that it judges are over its limit, so any change to the main members' traffic can fail it.
- The client of the scenarios of segments now asks again when a lead moves. A second reader found that it retried any refusal, and it now retries only those of a lost lead. That last change had no second reader, and nor had the changed tests of rounds and links in [855](855-tellers-keep-the-beat.md).
- `a_shard_is_not_started_by_force_unless_its_loss_will_be_noted` failed once in three runs of CI. It waited for the level of the member's program, which never changes, and the member's log shows that it had not yet heard of the roster. Such a member refuses as catching up. The test now asks again after that one refusal, and still fails on any success. That change had no second reader.
- The new tests of payout files and of the beat were not seen to fail without their changes.
- No tester tried elections under packet loss, or real stolen time. A lossy region still cost three elections in two of three runs on one machine.
- The earlier checker of all promises cannot read records of level 6.
- A ledger of 4a168be5 rolled to 523d4179, back, forward and switched at 200 payments a second, with a worst p99 of 869 ms. On a machine at a load of 100 it was exact twice, but late even before its first restart.
