# 042. Excusing seats

## The problem

With a zone of two seats lost, one clean restart of a survivor stopped its shard until an operator acted. The restarted member
had no leader to give it a barrier, and its roll call waited for the two that were gone. [docs/seats.md](../../docs/seats.md) has the
rules that mend this, and their price. This entry has the choices that the rules left open.

## The pause before a seating

A leader may append a seating only when its whole log has committed, and under load it never has.

| | |
|---|---|
| Wait for a lull | There may be none, and a stopping member is waiting. |
| Refuse proposals meanwhile, as in a leadership transfer | Every proposer would have to tell a pause from a lost lead. |
| **Reserve the next index, and give proposals the positions after it** | Nothing above the committee changes. They wait for one commit. |

A position was always a promise of the form "committed if this is handed out", so one that is never appended breaks nothing. A transfer
that begins during the pause fills the reserved index with an empty entry, so that the successor gets all that was promised.

## What vouches for a checkpoint's seating

A colleague that could choose the seating could shorten a member's roll calls. So the seating goes into the hash that already
[covers a checkpoint's position](033-what-vouches-for-a-checkpoint.md), in a shard's header and in a main block. The seating of genesis adds no
bytes to it, so no header changes until a seat moves. Both kinds of checkpoint, and the data folder, have new versions: an older
build would count any three seats.

## Two wrong guesses about policy

**That one closed connection shows a dead process.** The committee's random schedules give false hints, and demand progress of any three
ready members. Their 3,000 seeds passed. Of 100,000, five stalled. In the one that we read, a member that was only cut off had been
moved down after a false hint, and was then needed. A dead process goes on refusing connections, so a leader now wants 3 s of
unbroken refusals, or one closed connection after word of a planned stop. All 100,000 then passed, and moved no seat.

**That a planned stop should excuse whoever is away.** Members that are stopped together do not all leave together, so the slowest
would have had the quickest excused. Vouching could then no longer start the committee from any three disks. A seat that left on
purpose now gets its 3 s.

## How it is checked

Each of these faults was planted in turn. The last column is how many of 3,000 random schedules with hasty excuses found it.

| Planted | A story in `seats.rs` that fails | Seeds |
|---|---|---|
| a start ignores its checkpoint's seating | `a_checkpoint_remembers_who_is_excused` | 170 |
| so does a restore | `an_excused_seat_with_a_fresh_checkpoint_neither_stands_nor_takes_over` | 1 |
| compaction drops a seating | `a_checkpoint_remembers_who_is_excused` | 0 |
| an overwritten seating is kept | `an_overwritten_seating_is_forgotten` | 0 |
| active goes straight to excused | `an_excuse_that_never_committed_shortens_no_roll_call` | 0 |
| excused goes straight to active | `a_readmission_that_never_committed_wins_no_election` | 0 |
| a seating does not wait for the log to commit | `a_seat_that_is_not_active_in_its_own_log_holds_only_committed_entries` | 4 |
| nor for the leader's first entry | `a_new_leader_moves_no_seat_until_an_entry_of_its_own_has_committed` | 0 |
| every seat is sent entries | `two_excused_seats_commit_nothing` | 20 |
| every seat confirms reads, or keeps a leader in office | `two_excused_seats_confirm_no_read_and_keep_no_leader_in_office` | 0 |
| every vote counts | `two_excused_seats_elect_nobody` | 6 |
| any seat stands | `an_excused_seat_with_a_fresh_checkpoint_neither_stands_nor_takes_over` | 0 |
| a roll call goes by the caller's own seating | `an_old_disk_does_not_choose_whom_to_call` | 468 |
| a roll call skips called seats | `an_excuse_that_never_committed_shortens_no_roll_call` | 0 |

Random schedules miss most of these, so rely on the stories. Whole ledgers play them in `crates/lab/src/sim/scenarios/seats.rs`,
and real processes in `crates/cli/tests/seats.rs`. The pause has not been timed on real machines.

## Not built

- **Generations,** with which a seating would fence a machine that has been replaced. Twins are as dangerous as before.
- **A way to name machines as switched off** when there is no leader. A machine that dies in a power cut is still waited for. That came [later](046-switched-off.md).
