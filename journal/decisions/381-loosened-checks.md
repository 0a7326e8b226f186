# 381. Checks that had been loosened

## The problem

Checks had been changed after they failed, or together with the code that they judge. Several hid bugs that were then reproduced. A reader who had written none of them held each against its promise. The aim was to make it that strict, or to say why it is sound.

## Made stricter

| Check | What was wrong | Now |
|---|---|---|
| The simulator's model | It took either level's rules, and no sweep ran level 4. | See [380](380-sweeps-at-level-4.md). |
| Its judge of conflicts | It called the product's `has_bare_payment`. | It works that out from the feed. |
| Its key oracle | A member could leave out the earlier home of a bucket that came in the block where a deep lookup begins. | A home may be left out only if no earlier home has used the key. That is stricter than it ever was. |
| Its market: holds | A capture could read as any amount between what was kept and what was sent, for ever. | A leg counts whole or not at all. Each hold is read again at rest, and must then be exact. |
| Its market: exchanges | Any payment to an unknown account was taken for a till's. | Only those between a dealer and its own till are. This showed that tills in a second currency, which are all of the exchanges', had never been checked for leftovers. They are now. |
| The allocator's test | It no longer called the function that `main` calls, and would have passed with a look every hour. | It calls it, and allows 8 s of the thread's own sleep. |
| `a_credit_that_is_heard_of_first…` | Finality was announced in the same instant, so nothing made the credit come first. | The arrival gets a head start, and must be reported as nothing. The old rule, that an arrival proves finality, was the bug K20. |
| `one_payers_splits_leave_room_for_another` | The modest payer had been given 2,100 ms in place of 100. | It has 100 again, and passes. |
| The frozen ledger "at its own level" | `kedge dev` raised the level, so it ran at level 4. | Its nodes are started one by one, and the level is asserted. |
| U60, the mixed seeds | They were out of CI. | 300 are in it. They at once showed that the first fix of TK5 gave stale reads. |
| U56, the outside check of rebuilds | It excused a credit on the other shard, and no call with the default wait paid within the lost shard. | Both are judged. It still reads no statement during the loss. |
| U57, the two hours | Proofs of 200 and 20 ms, in memory. | The default of 1 s, on a disk. **They have not been run so.** |
| U62, uploads after an outage | Any progress in 300 s would do. | They must outrun new blocks in each minute. **It has not been run with a long backlog.** |

U54, U55 and U59 had been restored with their bugs' fixes.

## Found sound

| Check | Why |
|---|---|
| The key oracle lets "unused" pass although an earlier stay on that shard used the key. | Only if the answer names the true earlier home. Each link of that chain is judged, the question about the earlier stay must find the use, and no key may be used twice in any feed. Answering from the old stay was the bug KY3. |
| Two tests in `cli/retention.rs` turn the key window off at all members, and not at one. | A member now goes by its committee's window, so the old set-up prunes nothing. Neither test uses a key, and their assertions are the same. `two_members_with_a_shorter_window_keep_and_search_their_committees` has the unequal case. |
| The frozen ledger's `rekeyed` opening gets `name_taken`. | The manual of 249b0461 already promised that for a name with another owner. The replay was the bug MO9. |
| The admission test wants `Conflict`. | Its name always said so. `Replayed` was the bug TB2. |
| The gateway's stand-in answers `Query::Requests` with nothing, and the teller's refuses it. | The first runs no keyed requests, so that is true. The second takes the harder path of a member without the block. |
| The outside market's judge skips payments between a dealer and its till. | One end must be the dealer, and the other no trader. Every such account must end empty. The changed lie still removes the true leg. |
| It lets a capture read as released. | Only if every leg has come back. It does not demand that, which the simulator does. |
| One golden checkpoint changed. | That line was added after 249b0461, for level 4. No released line has changed or gone. |
| `a_split_number_that_fills_a_missing_column…` | It was renamed. It refuses every split row that it did, and more. Its accepted rows went since they are truly ambiguous. |
| `rounded_names_are_refused_among_whole_ones…` | It is now `a_name_that_may_be_rounded_is_refused_until…`, with each old refusal. What it accepted now needs `--round-names`. |
| U63 | The closed trial payee is K18, which has a test of its own. |
| U70 | It misses U51, which is a cost and no broken promise. |

## Not restored

| Id | What is left |
|---|---|
| U58 | A skipped episode does make the soak exit 2. A refill's time is bounded only at the end, and 14 laps have not been run. |
| U61 | The rehearsal has no teller, since 9ce1192c cannot audit a ledger with one. That is U44. |
| U64, U66, U68, U69, U71, U72 | The further cases have not been written. |
| U67 | CI has no earlier build to roll from. |

## Tests that later fixes changed

These were read up to 855b08ec. Most only turn an expected failure into a plain test, or follow a fix with the same assertion. Three lost some cover.

| Test | What was lost |
|---|---|
| Python's `test_resends_that_are_each_too_short…` (K42) | It was deleted, and still fails on a debug build. A Rust test replaces it, so nothing tries the Python client in that case. |
| `a_layer_that_is_deleted_or_rots…` | The layer is now mended sooner, so the test no longer shows the renewal by `scrub_seconds`. |
| `a_very_slow_link_is_not_flooded_before_its_first_answer` | Its own model of a link now drops the copies. The fix is defended only by `a_slow_link_carries_an_answer_once_however_often_it_is_asked_for`. |

## Tests that depend on their dice

A simulated test gives the same result on every run of one commit, so these cannot fail a commit that has passed. A change of protocol draws them anew. Each was run with other seeds, and none was changed.

| Test | Failed |
|---|---|
| U74, `provers_that_are_all_slower…` | 0 of 150, in both modes |
| U76, `verifiers_that_are_too_few…` | 1 of 100, with 138 verdicts for 45 blocks against a limit of 135 |
| U76, `the_last_resort_brings_back…` | 0 of 360 |
| U76, `a_bucket_that_does_not_fit_half…` | 1 of 60, with 325 KiB left against 512. The code ensures 114. |

## A further reading

A reader who wrote none of these compared each with what it replaced, up to 625e2a7e. They were read, and not run.

| Check | As strict? | Why |
|---|---|---|
| The simulator's oracles | Stricter | A request has one level's rules, unless its lane ran on both sides of the switch in one microsecond. Leads and `NotYet` each gained a condition, and no other answer is newly allowed. |
| Its market | Stricter | A capture's amounts are a subset of the old range, and more tills are judged. |
| The model | Stricter, but for new rules | It still demands exact records. It now allows what level 4 does: a dismissed custodian's binding legs, an officer's cancelling of its own keys, and a loan with a reopening. Those follow the product, so they cannot show that the rules are wise. |
| The allocator's test | Stricter | It has the same limit, and calls what `main` calls. If the thread never starts, it hangs. |
| The two tests in `allowance.rs` | Stricter on size, looser on time | A lone member could raise the limit without end, and now cannot. It now gains time after its one rise, but only up to the chosen size. |
| U65's judge | New, and sound | It demands no second use within the window, exact balances, and over 50 lapses. It has one call at a time, one seed and no liar, and sets no time by which a key must lapse. U65's lying member is still missing. |
| K70's expected failure | Narrower, and sound | The old one also waited for an unread block. The new one has a declined claim and a replayed feed, so it tries no true refund on real processes. Any error passes for the bug, but its twin shows that the set-up works. |
| `a_rebuild_that_lacks_a_final_block…` | Yes | Its assertions are the same. It deletes the block that main members now supply, and the old case has a test that wants a whole rebuild. |
| `a_capture_that_is_to_be_declined…` | In part | With no rebuild, the end now never becomes final, which is stricter. With one, lookups now report it, as true members do. But every lookup does, so a rebuild between the read of the end and the signing is not tried, and that is what the new guard is for. |
| R5's two tests, now in `lookup_tests.rs` | No | They hold back the answer in place of the bundle, which is the promise. But of a read of many they demand only that it is not `Pending`, so an early `Credited` would pass. They should demand `Archived`. By reading, the product does give that. |
| The script of TK2 that closes from a thread | Yes | It has the same fault and verdict, and a failed set-up no longer passes. The closing gets 8 s to overtake the credit, so a very slow machine could hide the bug. It accepts that a closing waits for a stopped shard, which is the fix's cost. |
| `a_teller_calls_off_its_freeze_of_a_stranger…`, as TK1's later fix left it | Yes | One exact answer replaces another, and the old `Cancelled` was the bug. The freeze must still be called off, and the key free. It is sent once, and the 403 over HTTP is not checked. |
