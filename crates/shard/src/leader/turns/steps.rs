//! Carrying out what the [policy](super::policy) has decided, and remembering whose fault it was.

use std::time::Duration;

use kedge_ledger::{Height, SEATS, Seat};
use kedge_service::Counter;
use kedge_wire::{ProofTask, ToShard};

use super::{
    Turns,
    policy::{Facts, Fault, Step},
    turn::Task,
};
use crate::{context::Context, settings::millis};

/// How long a prover that fell silent is passed over.
const SHUNNED: Duration = millis(1000);
/// For how long whole proofs then have backups. Machines tend to fail one after another.
const HEDGING: Duration = millis(60_000);

impl Turns {
    pub(super) fn take(
        &mut self,
        context: &mut Context,
        (height, step): (Height, Step),
        followers: &[Seat],
    ) {
        let now = context.now;
        let all_failed =
            Facts { turns: self, context, followers }.have_all_failed(&self.unproved[&height]);
        let turn = self.unproved.get_mut(&height).expect("the policy has just read it");
        match step {
            Step::Dismiss(seat, fault) => self.dismiss(context, height, seat, fault),
            Step::Reassign(index, task) => self.reassign(context, height, index, task),
            Step::Assign { gatherer, tasks, audition } => {
                let (Task { span, cost, .. }, is_cut) = (tasks[0], tasks.len() > 1);
                if is_cut {
                    context.counters.count(Counter::BlocksCut);
                } else if all_failed {
                    turn.failed = [false; SEATS];
                }
                tasks.iter().filter_map(|it| it.prover).for_each(|it| self.form.note_turn(now, it));
                turn.assign(now, gatherer, tasks);
                self.last_chosen = gatherer;
                if let Some(seat) = audition {
                    context.counters.count(Counter::ProversAuditioned);
                    self.form.start_audition(now, seat, height, cost);
                    let gatherer = if is_cut { gatherer } else { seat };
                    context.tell(seat, ToShard::Prove(ProofTask { height, span, gatherer }));
                }
            }
            Step::SecondOpinion(seat) => {
                // Each has one try in a round. Shunning would not keep one that is silent from the next.
                turn.failed[seat.index()] = true;
                turn.assign(
                    now,
                    seat,
                    vec![Task::new(now, turn.whole, turn.cost, seat, turn.cost)],
                );
            }
            Step::Backup(task) => {
                context.counters.count(Counter::ProofsHedged);
                turn.backup = Some(task);
            }
            Step::Rescue => {
                turn.has_leaders_proof = true;
                let task = ProofTask { height, span: turn.whole, gatherer: context.seat };
                context.tell(context.seat, ToShard::Prove(task));
            }
        }
    }

    fn dismiss(&mut self, context: &mut Context, height: Height, seat: Seat, fault: Fault) {
        let now = context.now;
        let turn = self.unproved.get_mut(&height).expect("the policy has just read it");
        match fault {
            Fault::Silent => {
                context.counters.count(Counter::ProversSilent);
                self.shunned_until[seat.index()] = now + SHUNNED;
                self.hedge_until = now + HEDGING;
                return turn.dismiss(now, seat);
            }
            Fault::Undelivered => {
                context.counters.count(Counter::GatherTimeouts);
                turn.gatherer().into_iter().for_each(|it| self.form.note_stranded(it));
                if let Some(task) = turn.undelivered().iter().find(|it| it.prover == Some(seat)) {
                    self.form.note_straggler(seat, task.cost, now.since(task.assigned_at));
                }
                // A block that fails twice is proved whole.
                if turn.failed.contains(&true) {
                    turn.start_over();
                }
            }
            Fault::Stranded if turn.submitted_at.is_some() || turn.proved_at().is_some() => {
                context.counters.count(Counter::ProversSlow);
                self.form.note_stranded(seat);
            }
            Fault::Stranded => {
                context.counters.count(Counter::ProversSlow);
                for (task, slow) in turn.tasks.iter().filter_map(|it| Some((it, it.busy_prover()?)))
                {
                    self.form.note_straggler(slow, task.cost, now.since(task.assigned_at));
                    turn.failed[slow.index()] = true;
                }
                // Another gatherer would only wait for the same segments.
                if turn.is_cut() {
                    turn.start_over();
                }
            }
        }
        turn.failed[seat.index()] = true;
        turn.dismiss(now, seat);
    }

    fn reassign(&mut self, context: &mut Context, height: Height, index: usize, task: Task) {
        let (now, old) = (context.now, self.unproved[&height].tasks[index]);
        let slow = old.prover.map(|seat| (seat, self.began(seat, &old)));
        let turn = self.unproved.get_mut(&height).expect("it was just read");
        if let Some((slow, began)) = slow {
            context.counters.count(Counter::ProversSlow);
            self.form.note_straggler(slow, old.cost, now.since(began));
            turn.failed[slow.index()] = true;
            turn.dismiss(now, slow);
        }
        if turn.is_cut() {
            turn.tasks[index] = task;
        } else if let Some(seat) = task.prover
            && !turn.is_assigned()
            && task.span == turn.whole
        {
            turn.assign(now, seat, vec![task]);
        }
    }
}
