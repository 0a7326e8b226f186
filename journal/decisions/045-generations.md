# 045. Generations

## The problem

A machine that is paused or cut off looks just like a dead one. If it woke after it had been replaced, two processes voted for one
seat, and `twins_can_lose_an_entry` shows what follows. All that stood in the way was the operator's word that the old machine was off.
Rule 7 of [docs/internals/seats.md](../../docs/internals/seats.md#the-rules) mends that. This entry has the choices that the rule left open. None was settled by measurement.

## Who raises a generation

| | |
|---|---|
| `kedge replace` asks the leader, and waits for the commit | The fence stands when the command returns. But it takes a new request, and one that times out may still fence a machine later. |
| **The leader, when it hears a later generation** | No request. Until the new machine starts, the old one is still the member, which is safe. |

The cost is a window: if the leader is lost before the new machine starts, the operator must replace again. The new machine's status says so.
And one word from a later generation is enough to unseat a working machine, so a replacement that was prepared and then abandoned must not be started.

An independent check found that a new leader also acted on a word from up to 2 s before its election. An operator's script that stopped the
replacement and replaced again, as the status advises, then had the stopped machine seated and the running one fenced. A leader now goes only by what it hears as the leader.

## Which number

Two machines of one generation are twins, and no log knows of a generation until its machine starts. So two copies of the operator's
folder that each added one to what the log names would make twins, with a flag that promises none. A generation is therefore the time in
milliseconds, or one more than the latest that is known if that is greater. A wrong clock costs only that protection.

The number is a file of its own, and not a line of `node.toml` or a field of the certificate, because those two are copied to machines that
are running. For the same reason a data folder belongs to one generation: an old machine that is given the new folder refuses to start.

## How the old machine finds out

After a change of address nobody dials it, and a link carries messages one way. So no message can tell it, and the hello does: each end
says which generations it knows to have committed. Closing its links also keeps its pulses and segments from being taken for its successor's,
with no change to any of those messages. Safety does not depend on that. The simulator has no such links, and there the old machine
gets and sends everything.

It stays up, with no host, because a supervisor would restart a process that exited.

## What we had not expected

- **The new machine is the one that needs counting out.** A seat is active under a new generation only after the rise has committed, so whoever
  could count the old machine already ignores it. The check on each vote and confirmation is for a member whose log still names the *old*
  machine, and which hears from the new one.
- **A restart forgets how far the log is committed.** A member would then listen to the old machine again. Seat rule 3 gives the answer: every
  seating but the last has committed.
- **Five empty disks name generation 0,** so their roll call would have waited for machines that are long gone, and raised no alarm. Empty
  answers give no floor, so for that alarm alone the generations are not compared.

## How it is checked

Each of these faults was planted in turn. The last column is how many of 3,000 random schedules with replaced machines found it.

| Planted | A story in `generations.rs` that fails | Seeds |
|---|---|---|
| any generation counts, and none is ignored | `two_replaced_machines_that_wake_elect_nobody`, and five more | 61 |
| any generation answers a roll call | `a_new_machines_empty_answer_is_not_taken_for_the_old_ones` | 32 |
| any generation's votes and acknowledgements count | `a_new_machine_does_not_vote_beside_the_old_one` | 1 |
| any generation confirms reads, or is sent entries | `a_new_machine_is_sent_nothing_and_confirms_no_read_until_it_is_seated` | 0 |
| any generation stands | `a_new_machine_does_not_stand_on_a_checkpoint_that_names_the_old_one` | 0 |
| a generation rises in place | `a_generation_rises_only_as_its_seat_goes_from_excused_to_called` | 0 |
| an older generation is never ignored | `a_replaced_machine_that_wakes_is_served_no_read_and_disturbs_nobody` | 0 |
| it is ignored before the newer has committed | `a_generation_that_never_committed_shuts_nobody_out` | 0 |
| a leader goes by the generation that it heard last | `an_old_machine_that_never_stops_talking_is_replaced_all_the_same` | 0 |

As before, rely on the stories. With nothing planted, 60,000 seeds passed:

    KEDGE_SEEDS=0..60000 cargo test -p kedge-committee replaced_machines_wake

Whole ledgers play the stories in `crates/lab/src/sim/scenarios/generations.rs`, where a seat's two machines run by turns. They run at once in
`crates/cli/tests/replacing.rs`, in which a leader is paused, replaced and woken under load. Nothing has been tried on separate machines, and
neither the simulator's storms nor the fault runner replace a machine that wakes.
