# VA3, CO23. One false seating ended a committee

## How it showed

**Found by** an independent review of 38db579 (VA3). Who found CO23 is not recorded.

A leader sent one entry: a seating in which every seat had a generation that no machine had. It was then switched off. Nobody could stand, and no answer to a
roll call counted, even after all five had restarted (VA3).

**One form of this is still open** (CO23). A leader that sends each follower a different seating, which leaves that follower its own seat, has the same effect.

The runbook's first way back from that could lose an acknowledged payment with no word of it. It kept the log that ended latest, and a liar can pad one that lacks the payment. That is fixed.

## Cause

A member goes by the last seating in its log, and takes the leader's word for the generations in it.

## Fix

A member refuses entries that give its own seat to a later machine. A leader sends entries only to the machine that its log names, so no honest one sends those.

The way back now begins with `kedge last-resort compare`, which reads the honest members' data folders and goes by what their entries hold, not by their positions. A log can be kept with no loss if it has each
other log's entries at the same places, seatings and empty entries aside, with nothing between them. If none can, the command fails, and lists the orders at risk under each choice. `stand-in` points to it whenever it takes
a generation that the operator's folder never made. Only `stand-in` and `start`, with `--accept-data-loss`, then give up a log: `replace`, `switched-off` and `bootstrap` do nothing to such a committee.

These are the acknowledgements at stake:

| The payment is | The way back |
|---|---|
| final | keeps it, or the committee halts |
| in an honest member's log | keeps it, or lists it first. It cannot always keep it: the liar can have two honest members acknowledge different payments under one nonce. |
| overwritten in every honest log | loses it, and [lists it](co71-an-overwritten-payment-was-not-listed.md) until those logs are cut. |
| on no honest disk | loses it, and cannot know. The honest disks are just as they would be had it never been sent. |

The last two rows are the liar's doing, and no command's. The liar may have acknowledged a payment that it gave to nobody, which is so in any system whose client believes one member. It may have told a member of a
commit, and that member may have answered and then stopped before its own sync. Or it may have overwritten an entry of an earlier leader in the followers that did not know it to have committed. A padded log that wins an election does the same. A member that does know refuses,
and raises an alarm (rule 12). To close all but the first would take signed acknowledgements from four members for every commit.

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

Sending different entries at one position is a lie about replication, which [the guarantees](../../docs/concepts/guarantees.md#the-faults-that-are-assumed) do not cover. With quorums
of three, a leader can have one entry commit with two followers and another with the other two, and nothing shows which is the true one.

A later look found no plain fix either. Even with every seating checked and signed, a leader can stop its committee with no false entry at all. It ignores two colleagues for a minute, excuses them, and is switched off.
The other four have then seen just what they see in [CO7](co7-the-price-of-excuses.md), where nobody lies and they must wait. So while seats can be excused, a committee cannot always go on by itself after a liar.

**The operator has a way back** ([the runbook](../../docs/operating/disasters.md#a-leader-has-lied)). One honest log is kept, and stand-ins take the generations that it names. A false seating
that has machines is as good as a true one. That works also if the liar said that its entry had committed. It does not if the liar left no member active in its own log, or named a generation that none can
follow. Only a backup helps then.

## Cost

None for the nodes. `compare` errs towards listing too much: it lists entries that never committed, and those of a member that lags so far that the kept log no longer reaches back to them.
Nothing forces an operator to run it before `--accept-data-loss`.

## Tests

- `a_seating_with_generations_that_no_machine_has_does_not_end_the_committee`
- `a_committee_goes_on_when_a_new_machine_that_only_its_leader_has_heard_dies` is the story that the fix broke
- `false_epochs_hold_up_commits_only_while_the_liar_speaks` shows that false epochs, unlike a false seating, do not outlast the liar
- `stand_ins_beside_the_best_log_bring_back_a_committee_with_every_acknowledged_payment` makes the stand-ins, with real processes
- `the_recovery_keeps_an_acknowledged_payment_that_a_padded_log_lacks` follows the runbook, and `the_recovery_stops_and_names_the_payments_if_no_log_holds_all` also tries the ordinary commands
- `crates/cli/src/last_resort/compare/tests.rs` has the rules of the comparison
- Expected to fail: `a_false_seating_that_differs_for_each_follower_does_not_end_the_committee`, and for the loss `a_payment_that_a_liar_acknowledged_and_gave_to_nobody_is_kept_or_listed`

## Review

An independent review read the refusal, and found no honest append that it drops. In 30,000 fresh seeds of each random schedule, no honest message was taken for nonsense.

Another followed the runbook with real processes, after padding the log of a member that had missed an acknowledged payment. That log was kept and the payment was lost, while `kedge status` and `kedge audit`
found nothing wrong. No choice of log avoids that, since a liar can also acknowledge what it never logs. The runbook and the README had said that no payment is lost, and now say what can be. That review came before `compare`.

A third followed all six steps with real processes and checkpoints, and the payment was kept. It ran `compare` on main members' folders, running members and damaged files, and found
[CO70](co70-compare-overlooked-damage.md). The argument about a payment in no honest log was **wrong for one that is overwritten** ([CO71](co71-an-overwritten-payment-was-not-listed.md)).
It holds for one that the liar gave to nobody, while a client believes one member's acknowledgement. [The guarantees](../../docs/concepts/guarantees.md#where-the-promises-stop) and the threat model admit that loss.
