# 383. A second reading of changed tests

## The problem

A test that changes with the code that it judges can hide a bug. A reader who wrote none of these changes read the changed and deleted lines of tests from cc4225ab to 07d64791, and three earlier changes. They were read and not run, and long additions were read only in part.

## Made stricter

| Check | What was wrong | Now |
|---|---|---|
| `is_left_to_a_new_owner` | It excused a key with no outcome on the teller's word alone. | The events must show that the account has a new owner. |
| `a_leader_hears_when_the_caller_of_a_resend…` | It slept a second, failed at a load of 290, and passed if no call arrived. | Ten calls must arrive, and at most the last two may be wanted at any time. It fails if the node ignores `abandoned`. |

## Looser, and not restored

| Check | What is lost |
|---|---|
| `lookups_take_both_members_of_the_tellers_region…`, `status_checks_of_payees…` | 206 far lookups pass where 6 did, and twice the calls. That is the price of asking one more member (341). The first has the same slack as before. |
| `a_marketplaces_calls_each_happen_once_in_a_dozen_storms` | Seed 2 left money in a till, and the storm was changed. Below level 4, with still clocks, it now ends by cancelling and resending refused keys. So it no longer shows that such money stays until its caller cancels. Level 4 is judged as before. |
| N207 | An import may leave twice the empty accounts, which is a fix's price. |
| `hostile/kinds.rs` | New messages count under old kinds, so nothing demands that a traitor sends them. |
| The waiting members of `rollback.rs` | They may now have an alarm, though only one that names what they wait for. |
| `a_very_slow_link_is_not_flooded…` | Its link still drops copies. Taking that out has not been tried. |
| `a_layer_that_is_deleted_or_rots…` | It still does not show the renewal by `scrub_seconds`. |
| The expected failures of RV16 and K75 | They went with their fixes, and what is left of each has none. |

## Found sound

| Check | Why |
|---|---|
| `told` in `lookup_tests.rs` | It demands exactly `Archived` or `Credited`, in step with the single read. |
| U34's expected failure | It shows what is left. The fixed case is its control, which CI does not run. |
| Those of U24, K12, U20, KY12 and K5 | Each is narrowed to what its fix leaves. |
| `a_backup_that_lacks_the_first_blocks…` | It takes away the new sources of keys too, and asserts the same. |
| Tests that pass `--wait acknowledged` to `open` | They need an unfinal opening. The default has its own test. |
| `a_teller_calls_off_its_freeze…` | It demands the refusal as well as the outcomes. |
| MO14's test | It retries until it reads `done`. A misreading before that is the rest of MO14, which has an expected failure. |
| `claim` in the events' tests | A false claim at position 0 cannot be refused for its position. |
| `bear_out_long_proofs` | Two members now have to announce a long proof. The test of one member remains. |
| The drills' second cut | It is taken only in a run that has failed to settle. |
| The committee's harness | Only a resumed snapshot stays counted as damaged, so K5's expected failure now shows the loss itself. Any other member that is told that it has gone back fails the test. `forge_seating` writes the same bytes as before. |
| Tests of missing objects that also lose the parity | They take away a new copy too, and assert the same. |
| `the_original_folder_does_not_start…` | Only its store's folder is new. |
| The test of a resend by name | It demands the first answer for four kinds of call, and exact refusals of two others. |
| TK2's test at level 3 | The closing may be refused, but the payment must still read as credited. |
| The oracle's `FinalAccounts` | It is new. It forbids a false name, but does not demand that an unfinal one is left out. |
| The scripts of LD3 and TU8 | Their verdicts are unchanged. The first also loses the store's copies. The second lets an exchange wait, which is the fix. |
| The golden formats | Lines were only added. |
| The storm of lapsing keys | A replay must now match in its hold and its decline too. |

## Still to do

[384](384-the-checks-that-were-left.md) has what became of these, and of the looser checks.

U58, U61, U64, U66, U68, U69, U71 to U73 and U75 to U78 are as [381](381-loosened-checks.md) left them. Two real builds meet in `test_roll.py` and `test_admission.py`, but not in CI (U67), which has no time to compile a second one.

An expected failure for new keys under load (K59, U47) was written and dropped, since its set-up failed in the simulator. A lossy region (K53, U45) and congested links (K54) kept to B44 and B60 in seven simulated drills.
