# VA3, CO23. One false seating ended a committee

## How it showed

A leader sent one entry: a seating in which every seat had a generation that no machine had. It was then switched off. Nobody could stand, and no answer to a
roll call counted, even after all five had restarted (VA3).

**One form of this is still open** (CO23). A leader that sends each follower a different seating, which leaves that follower its own seat, has the same effect.

## Cause

A member goes by the last seating in its log, and takes the leader's word for the generations in it.

## Fix

A member refuses entries that give its own seat to a later machine. A leader sends entries only to the machine that its log names, so no honest one sends those.

For CO23 no fix was built. Checking that each seating is one step from the last would not do, since a liar can send a run of legal steps. Generations that the
operator signs would need new entries and checkpoints. Sending different entries at one position is a lie about replication, which
[the guarantees](../docs/guarantees.md#the-faults-that-are-assumed) do not cover.

## Cost

None.

## Tests

- `a_seating_with_generations_that_no_machine_has_does_not_end_the_committee`
- Expected to fail: `a_false_seating_that_differs_for_each_follower_does_not_end_the_committee`

## Review

An independent review read the refusal, and found no honest append that it drops. In 30,000 fresh seeds of each random schedule, no honest message was taken for nonsense.
