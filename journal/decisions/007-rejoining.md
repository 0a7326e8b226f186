# 007. Rejoining, and what it costs

## The problem

We promise that a member with an old or empty disk catches up before it votes or answers. Raft assumes
that this never happens. In a throwaway prototype before the design, `raft` 0.7.0 panicked when a member
came back empty, committed entries that had never been committed when one came back with an old tail, and
lost an acknowledged entry when one voted. And a member cannot tell that its disk is old.

## The options

| | |
|---|---|
| Trust any disk that is not empty | Plain Raft, with the failures above. |
| Bring a replacement in by a membership change | It helps only when somebody knows that the disk is old. Not built. |
| Catch up from a leader at every start | After a total power loss there is no leader, and nobody may vote for one. |
| A leader's barrier, or else a roll call of all five | Chosen. [docs/internals/rejoining.md](../../docs/internals/rejoining.md) has the rules. |

The prototype ran the chosen protocol for 30.9 million seeds without a violation. Its first draft was wrong
in three ways, all found by hand, and random search found only one of them even when aimed at it. They became
rules 2, 4 and 7. So each rule has a scripted story, and we do not rely on seeds.

## What it costs

- **Availability.** With fewer than three ready members, a committee needs all five. One dead machine and
  two simultaneous restarts stop it, where plain Raft would carry on and might be wrong. So does a total
  power loss that one machine does not come back from. The way out is to replace the dead machine, with an
  empty one if need be, or to vouch for a disk. Restart members one at a time, and wait for each to be ready.
- **Time.** A few round trips and syncs at each start, and one empty entry. A new committee has a leader
  35 ms of simulated time after its fifth member starts ([004](004-raft-library.md)).
- **Bytes.** 34 in every message.

## Twins

If the old process of a seat still runs beside its replacement, the two can lose an entry: one seed in 530
did, in the prototype. We could close that hole, by giving a replacement a new certificate and keeping it
silent until the others have durably shut out the old one. But that is a second untested protocol, whose
record of who is shut out would sit on the very disks that we do not trust. We chose instead to make "the old
machine is off" a step of replacement, to raise an alarm, and to state the limit. Two stories in `twins.rs`
show the harm.

The obvious detector challenges the superseded boot, and sounds if it answers. It is wrong: one late message
from a dead boot makes the *live* one look superseded. So both boots must answer one challenge, made after
both were heard.

## How far it is checked

After every step, the harness checks that no committed entry changes, that the newest stays on three disks
(counting damaged seats), that a term has one leader, that no read is stale and that no alarm is false. Each
run ends in calm, where every running member must apply a new entry and serve a read. Random schedules mix
crashes, torn and lost writes, old and empty disks, total power loss, batched steps, lost, late, duplicated
and reordered messages, false hints, clock jumps, hand-overs, compaction and checkpoints.

    KEDGE_SEEDS=0..500000 cargo test --release -p kedge-committee random_faults -- --nocapture

That took 85 s on eight threads of a busy machine, and found no violation. It took 4,776,031 floors from roll
calls and 283,947 from barriers, restored 178,761 checkpoints and held 2,247,550 elections. `cargo test` runs
the first 3,000 seeds. Garbled messages panicked no member in 60,000 seeds of 500 each; `cargo test` runs 1,000.

We then broke each rule by a temporary edit, and ran `cargo test -p kedge-committee`. The last column is how
many of the 3,000 seeds failed. The stories are named by their first words.

| Rule | Broken so that | A story that failed | Seeds |
|---|---|---|---|
| 1 | messages for another boot are taken | `a_barrier_meant_for_an_earlier_boot` | 29 |
| 2 | a leader keeps the seat's progress | `a_barrier_lets_a_member_back` | 8 |
| 2 | a roll call carries on | `an_entry_that_commits_during_a_roll_call` | 0 |
| 2 | a barrier is used for the next boot | `every_boot_gets_a_barrier` | 1 |
| 2 | a read is answered to the next boot | `a_new_boot_does_not_get_the_answer` | 0 |
| 3 | there is no silence | `a_deposed_leader_cannot_let_in` | 1,028 |
| 3 | a barrier need not commit | `a_deposed_leader_cannot_let_in` | 3 |
| 3 | three answers are enough | `a_leader_that_forgets_its_term` | 4 |
| 4 | the vote on the disk is kept | `a_vote_from_an_abandoned_disk` | 0 |
| 4 | there is no term floor | `a_leader_that_forgets_its_term` | 0 |
| 4 | a floor is never lowered | `a_floor_that_nobody_reaches` | 0 |
| 5 | it votes for any log | `a_late_acknowledgement` | 5 |
| 5 | it campaigns | `a_member_below_its_floor_does_not_stand` | 1 |
| 5 | it takes over | `a_member_below_its_floor_refuses` | 0 |
| 6 | the log need not be synced | `a_member_is_not_ready_until_its_log` | 26 |
| 6 | the vote need not be synced | `a_member_is_not_ready_until_its_spent_vote` | 0 |
| 7 | an old confirmation counts | `duplicates_of_an_old_read` | 0 |
| 7 | an old answer serves a new read | `duplicates_of_an_old_read` | 31 |
| 7 | a new leader answers before it has committed | `a_new_leader_serves_no_read` | 233 |
| | a follower acknowledges before its sync | `a_killed_leader_is_replaced` | 682 |
| | a checkpoint drops a log that holds it | `a_checkpoint_inside_the_log` | 5 |
| | an answer to an old challenge counts | `a_late_answer_to_an_earlier_challenge` | 148 |

Eight of these got past all 3,000 seeds. A clean random run is weak evidence here, and none of this is a proof.

## What the tests found

No violation in the crate itself. They found these in the tests, and in our expectations.

- **A stall, in 60 of the first 3,000 seeds.** The harness served checkpoints only from a leader that had
  committed in its term. But if three followers all need a checkpoint, the leader cannot commit until one has
  it. An application must serve checkpoints whatever its standing.
- **Three broken rules were missed by every story** at first: the barrier and the read that go to the next boot,
  and readiness before the vote is synced. One story had been defused by a stray message from the old boot.
  Another, about progress, passed with its rule broken, and was removed.
- **Twins and a leader never fall quiet if every message reaches both twins,** since each reply changes the
  boot. A connection reaches one process, so the harness now lets them take turns.
- **Often only the leader sees a twin,** because followers do not talk to each other. Whoever watches for the
  alarm must ask every member.

## What goes wrong without rules 9 and 10

Rule 9 does what an empty machine in that seat would do, without the machine. The seats are A to E, and A leads. Each row is a way to
lose a committed entry.

| If | Story | What prevents it |
|---|---|---|
| a named machine is only cut off | B acknowledges an entry, and forgets it. A is named, and C, D and E tell B of no such entry. A then reaches C, and commits on B's old word. | rule 10: C has changed, so A counts afresh |
| two seats may be named | An entry is on A, B and C. A and B are named, and C has forgotten it. An old disk does not show. | only one may be named |
| excused seats need not be named | E was excused and readmitted, and an entry is on B, C and E. B and C go back to when E was excused, and A is named. | E must answer, or be named too |
| answers from before the word count | As in the first story, but A dies after it has committed, and is rightly named. C's answer is from before that. | the word begins the call again |
| the word outlasts its roll call | An entry is on A, B and C. A is named while B is damaged. Later C is damaged too, and answers. | C's restart ends the word |
