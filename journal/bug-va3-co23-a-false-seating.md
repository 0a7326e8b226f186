# VA3, CO23. One false seating ended a committee

## How it showed

A leader sent one entry: a seating in which every seat had a generation that no machine had. It was then switched off. Nobody could stand, and no answer to a
roll call counted, even after all five had restarted (VA3).

**One form of this is still open** (CO23). A leader that sends each follower a different seating, which leaves that follower its own seat, has the same effect.

## Cause

A member goes by the last seating in its log, and takes the leader's word for the generations in it.

## Fix

A member refuses entries that give its own seat to a later machine. A leader sends entries only to the machine that its log names, so no honest one sends those.

## What was tried

**This bug is open** as CO23.

One fix was built and taken out. A follower that was sent a seating with a generation which it had never heard called that seat first. It took the entry if the new machine
answered, or nobody did within an election timeout, and refused it while an older machine answered. Certificates bound the generation that a machine can claim, so no liar could
then give away the seat of a running machine, and the expected failure passed. But it stopped a committee in which nobody lied. A new machine reached only the leader, was given
the seat, and died while the old one ran on. Every follower then refused an honest entry for as long as the old machine answered, and four sound members committed nothing.
A follower is sent the same in both stories, so only evidence in the entry could tell them apart.

Others were not built:

- Checking that each seating is one step from the last would not do, since a liar can send a run of legal steps.
- The last resort cannot go by the generations that speak. The liar can also say that its entry has committed, and the members then shut one another out and retire.
- Generations that the operator signs would be that evidence, and need new entries and checkpoints. They would not keep a liar from giving each follower different duties.

Sending different entries at one position is a lie about replication, which [the guarantees](../docs/guarantees.md#the-faults-that-are-assumed) do not cover. With quorums
of three, a leader can have one entry commit with two followers and another with the other two, and nothing shows which is the true one.

**The operator has a way back,** with no new command ([the runbook](../docs/runbook.md#a-leader-has-lied)). The best honest log is kept, and stand-ins take the generations that it names. A false seating
that has machines is as good as a true one. That works also if the liar said that its entry had committed. It does not if the liar left no member active in its own log, or named a generation that none can
follow. Only a backup helps then. Nor does it keep every acknowledged payment: the liar can pad a log that lacks one, so that it looks the best.

## Cost

None.

## Tests

- `a_seating_with_generations_that_no_machine_has_does_not_end_the_committee`
- `a_committee_goes_on_when_a_new_machine_that_only_its_leader_has_heard_dies` is the story that the fix broke
- `false_epochs_hold_up_commits_only_while_the_liar_speaks` shows that false epochs, unlike a false seating, do not outlast the liar
- `stand_ins_beside_the_best_log_bring_back_a_committee_with_every_acknowledged_payment` follows the runbook with real processes
- Expected to fail: `a_false_seating_that_differs_for_each_follower_does_not_end_the_committee`

## Review

An independent review read the refusal, and found no honest append that it drops. In 30,000 fresh seeds of each random schedule, no honest message was taken for nonsense.

Another followed the runbook with real processes, after padding the log of a member that had missed an acknowledged payment. That log was kept and the payment was lost, while `kedge status` and `kedge audit`
found nothing wrong. No choice of log avoids that, since a liar can also acknowledge what it never logs. The runbook and the README had said that no payment is lost, and now say what can be.
