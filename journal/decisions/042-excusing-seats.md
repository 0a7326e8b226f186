# 042. Excusing seats

## The problem

With a zone of two seats lost, one clean restart of a survivor stopped its shard until an operator acted. The restarted member
had no leader to give it a barrier, and its roll call waited for the two that were gone. [docs/internals/seats.md](../../docs/internals/seats.md) has the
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

## What goes wrong without each rule

The seats are A to E, and A leads. Each story says what happens *without* its rule. "Forgets" means an old disk.
They are tests in `crates/committee/tests/committee`, in `seats.rs` and `generations.rs`.

| Rule | Story |
|---|---|
| 1 | A starts from a checkpoint that says nothing, and counts all five. Or B keeps a seating that a later leader overwrote. |
| 2, 3 | A excuses D and E, and only B hears. C, D and E elect C and commit. C forgets, calls only A and B, and the entry is lost. |
| 2 | D and E are excused. A readmits both, and nobody hears. They elect A. A forgets, calls B and C, and B wins the same term. |
| 3 | E is called. A excuses it, and nobody hears. B wins, makes E active at once, and commits on B, D and E. B and D forget. A's log is best, and skips E. |
| 3, 4 | A sends an entry to D while D's log says that it is not active, and loses power before its own sync. The floor is D's log, and D may not lead. |
| 4, 5 | D and E are excused, but only cut off. They commit an entry with A, or elect it. A forgets, and B and C never knew. |
| 5 | E is excused, fetches a checkpoint, and stands. A and B vote for it and forget. No roll call asks E, so C wins the same term. |
| 6 | D and E are back, and commit with A. A returns with a disk from when they were excused, and calls only B and C. |
| 7 | D and E are replaced, and the old two wake. They elect A, or confirm its read, while B, C and the new two go on. |
| 7 | An entry is on A, B and the old E. A and B forget. The new E's empty answer is taken for the old one's. |

**No rule stops this one,** which is past the limit of rule 8: A, B and D were once the only active seats, all three go back
to that time, and they start without C. It does not matter that D has since been replaced. Only [the other committees](../../docs/internals/rejoining.md#five-old-disks) can then tell.
