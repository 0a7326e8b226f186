# 046. Naming machines as switched off

## The problem

After a site loses power, some machine usually stays dead. Its colleagues have all restarted, so there is no leader to excuse it, and their
roll calls wait for it. The operator could replace each such machine, or vouch for three disks of each committee, one command at a time.

| Option | |
|---|---|
| Vouch for many members at once | Each takes its own disk as the truth, so one old disk can lose a payment even with only one machine dead. |
| Start an empty process in each dead seat | It is safe within the limit, but needs a machine and the seat's keys. The dead machine is then a twin if it ever wakes. |
| Write an excuse into the logs by hand | A seating that no majority committed breaks seat rule 3, and stays on the disks. |
| **Let one roll call count the seat as an empty answer** | It has the safety of an empty replacement. Nothing votes in the seat and nothing is stored, so the machine may wake. |

That is [rule 9](../../docs/internals/rejoining.md#the-rules). It adds no message between members, and no new kind of floor.

## The model

We extended the abstract model with which [the seat rules](../../docs/internals/seats.md) were designed. It is not in this repository. A roll call may end without
seats whose processes have stopped since they were last ready, if those and the damaged seats are two at most. A named process may start again at any step.
Every state is also checked as if all power were lost there: no such roll call may miss a commit or a term, and if three active seats answer, one of them must hold the floor.

Seventeen exhaustive searches from seven histories of seatings, of 136 million states with overlaps, found nothing. The bounds were small:
typically one campaign, one or two entries, one or two old disks, and one or two restarts. Two larger searches were stopped at 42 and 59 million states.
Nor did 303,410 random walks with larger bounds find anything. Each of these changes then lost a committed entry.
[The stories](../../docs/internals/rejoining.md#why-it-works) are told in `crates/committee/tests/committee/switched_off.rs`.

| Change | Steps | Test |
|---|---|---|
| a named machine is only cut off | 8 | `a_named_machine_that_is_only_cut_off_is_a_twin` |
| named seats are not counted as damaged | 10 | `two_named_seats_and_an_empty_disk_are_too_many`, `two_named_seats_and_an_old_disk_can_lose_an_entry` |
| answers from before the word count | 14 | `answers_from_before_the_word_do_not_count` |
| the word is kept when the roll call begins again | 15 | `the_word_lapses_with_time_or_a_restart_or_when_a_named_seat_speaks` |

The third is the one that an obvious implementation has: the member already holds the other answers, and need only stop waiting. It loses an entry though the
operator tells the truth, and only one disk is old. With no damaged disk at all, naming machines that are only cut off did no harm in 7 million states.

**A wrong guess.** We expected harm from a word that merely stays open while a further disk is damaged. An exhaustive search of 42 million states found none:
a disk is damaged only by a restart, and that begins the call again. The word still lapses after 15 heartbeats, for another reason. A repeated word does not
begin the call again, or a slow call would never end. So without a lapse, a true word could inherit the answers of a false one from an hour before.

## What counts as known damage

Only an empty log does, until its member is ready. A log that was cut short at a bad record was the other candidate, but a loss of power tears the last record of a
sound disk in the same way, and counting that would refuse the very case that the command is for. So with two machines of one committee named, the operator does
answer for the other three disks. That is less than vouching, since an old disk then does harm only if it and the two named held the only copies. The docs say so.

A named machine that shows a sign of life stops the whole command, because the operator's list is then wrong. A committee that is past the limit stops only itself.

## How it is checked

Eleven faults were planted in rule 9 in turn, and each fails a story. Only one failed any of 3,000 random schedules, so rely on the stories.
With nothing planted, 100,000 schedules passed, in which 495,198 roll calls ended on the word.

In the simulator, twelve power cuts under load each left one or two members of every committee dead. All committees had leaders at most 250 ms after the word.
A shard whose main shard stayed down took 1.05 s, because it first waits `disk.rollback_wait_ms`.

With real processes on one busy machine, in a debug build, four shards at 500 payments a second were killed together. Eight nodes stayed dead, and their ports dropped every
packet. In three runs the command took 3.8 to 3.9 s, of which 3 s are its timeouts on the dead, and an audit then passed. Replay comes on top of that, and was short here.
On [separate machines](../runs/failover.md#on-separate-machines), after a real loss of power, it took 6.4 s for nine committees.
