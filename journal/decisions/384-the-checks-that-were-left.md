# 384. The checks that were left

[381](381-loosened-checks.md) and [383](383-a-second-reading-of-changed-tests.md) left tests that can fail by chance, and checks that were looser than their promises. The reader had written none of them.

## Failures by chance

Other dice were drawn by mixing a number into every seed of the simulator.

| Id | Result |
|---|---|
| U73 | `testing.review --quick` passed 12 of 12 with `liars` drawn, at loads of 80 to 180. It now prints the seed that orders its faults. |
| U75 | **Not fixed.** A change of protocol draws CI's seeds anew. One commit always gives the same result. |
| U76, the last resort | [Fixed](../bugs/u76-a-story-overtook-its-load.md). |
| U76, too few verifiers | **Not fixed.** 1 of 60 failed, with 129 verdicts for 43 blocks. A wider margin takes a message that withdraws a request. |
| U76, half of the reserve | **Not fixed.** 1 of 60 failed, with 122,416 bytes left. Only putting a checkpoint off would ensure 512 KiB, and a short member needs that to cut its log. It was not tried. |
| U77 | It passed 24 of 24, at loads of 150 to 1,290. Nothing was changed. |
| U78 | The gateway's test passed 24 of 24, with six copies on one core. The allocator's counts its thread's own sleep. Nothing was changed, and `chaos` still goes by the wall clock. |

## Loose or narrow checks

| Check | Now |
|---|---|
| U58 | No node may be unhealthy for 300 s on end, and a disk with its index may grow only in step with time. Each has a lie. Four short laps passed. **14 laps have not been run.** |
| U61 | The rehearsal keeps a ledger's teller. From 249b0461, all 5,943 payments were credited. It then fails, since the old build cannot audit (U44). |
| U64 | **The outside check is as narrow as it was.** Other tests have an old key that forges (B58), a leader that is short of disk (D61), five slow machines (D84), large buckets (D72) and a sound clock (D94). Lies in Raft (D52), a follower's death (D83) and a trial payee (D89) are expected failures. |
| U66 | Sound. The old tap, with handshakes of 200 ms, kept three committees unhealthy in turn. Each healed within 0.3 s of the attack's end, with no restart. |
| U67 | **Not restored.** CI has no earlier build. |
| U68 | `a_power_cut_while_an_excused_seat_awaits_its_successor…` has the default times, in the simulator. `a_stream_that_is_left_unread_gives_back_its_place` has what the count of streams leaves out. |
| U69 | Sound. A conflict passes only if it names another transfer that took the nonce, so no money moved. An instruction is signed again only if the challenge has changed, and `instructions_that_race_for_one_challenge…` has that race. |
| U71 | Sound. With every wall clock stopped, P1 caught `acknowledge-before-fsync` in 31 seeds of 40, against 30 with running clocks. With no bug planted, none failed. |
| U72 | The shop's 17 tests are back, and a story asks about a moved bucket while an index is rebuilt. The lost handover and `bench --check --keyed` are as they were. |
| The market's storm | The old one is back at level 4, where nothing had run it. Below that it was tried as an expected failure, and took 17 s to find a failing seed on one commit and five minutes on another. `below_level_4_a_refused_resend_empties_its_till` shows that case with no dice. |
| `reach.rs` | Sound. The limits rose by one far lookup for each payment, and by one member for each question. That is the price of [341](341-one-more-member.md), with no more slack. |
| N207 | Sound. It is the stated price of TU5's fix, which ended a double funding. |
| The traitor | 19 messages have kinds of their own, and it must send each. None of 1,300 hostile seeds failed. Its ledger has no object store. |
| A rotten layer | `a_layer_that_rots_on_an_idle_shard…` shows the renewal by `scrub_seconds`. |
| A very slow link | Its model still drops copies as real links do, but no copy at all may now be sent. `an_answer_is_not_sent_again_while_the_kernel…` tests that rule on a real socket. |

## Tests that changed from a691caa0 to c88f9acb

These were read, and not run.

| Test | As strict? |
|---|---|
| `test_retention.py` | Yes. Each refusal must name a later block, so a cursor that is too early still fails. |
| U27's expected failure | It is replaced by a test of the new rule alone. What is left of U27 has none. |
| N285 | Weaker. `kedge status` names old nodes only once a new one has migrated. That is the price of migrating no folder beside them. |
| `assert_no_right_came_back` | It follows a new rule, that an account which was frozen and thawed comes back frozen. A newer backup is not held to that. |
| Partial backups, `the_keys_that_a_backup_lacks…` | Yes. They take away the new sources too. |
| `only_a_hold_that_is_released…` | Yes. It demands the answer and the balance. |
| The restore's drill, `test_waiting.py` | Stricter. They have more kinds of request and caller. |
