//! Replacing provers that are silent or slow, and keeping a replacement ready.
//!
//! A whole proof that is lost takes too long to make again. So for a while after a prover has fallen
//! silent, a follower that can be spared makes a backup of each. That costs nothing in calm.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Height, Seat};
use kedge_service::Counter;
use kedge_wire::{ProofTask, ToShard};

use super::{
    Turns,
    turn::{Task, Turn},
};
use crate::{context::Context, prover::Prover, settings::millis};

/// A prover that has said nothing of its task for this long is replaced. That outlasts one TCP
/// retransmission. If the log's connection to it has fallen silent too, half as long is enough.
pub(super) const SILENCE: Duration = millis(300);
/// How long it is then passed over.
const SHUNNED: Duration = millis(1000);
/// For how long whole proofs then have backups. Machines tend to fail one after another.
const HEDGING: Duration = millis(60_000);
/// Backups may stretch the time between two seals to this many hundredths of an interval.
const MAX_HEDGED_PERCENT: u32 = 130;
/// A prover that speaks, yet takes this much longer than three proofs should, is replaced too.
const DAWDLING: Duration = millis(3000);
/// A colleague overtakes a task if it would finish first though it took this many hundredths of the
/// time that it should, and this much more. Less would not be worth proving anything twice.
const OVERTAKING: (u32, Duration) = (125, millis(100));
/// How long proved segments may take to reach their gatherer.
const GATHER_TIMEOUT: Duration = millis(400);

impl Turns {
    pub(super) fn replace_silent(&mut self, context: &mut Context, followers: &[Seat]) {
        let (now, own, distances) = (context.now, context.seat, &context.distances);
        let is_silent = |task: &&Task| {
            let is_heard = task.prover.is_some_and(|it| it == own || followers.contains(&it));
            let way =
                task.prover.filter(|_| task.confirmed_at.is_none()).map(|it| distances.to(it));
            now.since(task.heard_at + way.unwrap_or_default())
                >= if is_heard { SILENCE } else { SILENCE / 2 }
        };
        for turn in self.unproved.values_mut() {
            // Once the gatherer has all the segments, their provers are no longer needed.
            let is_needed = |seat| turn.submitted_at.is_none() || turn.gatherer() == Some(seat);
            let silent = turn.all_tasks().filter(is_silent);
            let silent = silent.filter_map(|task| task.prover).filter(|&seat| is_needed(seat));
            for seat in Vec::from_iter(silent) {
                context.counters.count(Counter::ProversSilent);
                self.shunned_until[seat.index()] = now + SHUNNED;
                self.hedge_until = now + HEDGING;
                turn.dismiss(now, seat);
            }
        }
    }

    /// Either end of a link may be at fault, so the gatherer is passed over from now on, and so is
    /// a prover whose segment alone is missing. A block that fails twice is proved whole.
    pub(super) fn replace_undelivered(&mut self, context: &mut Context) {
        let now = context.now;
        let is_gathering = |turn: &&mut Turn| turn.is_cut() && turn.submitted_at.is_none();
        for turn in self.unproved.values_mut().filter(is_gathering) {
            let has_timed_out = turn.proved_at().is_some_and(|at| now.since(at) >= GATHER_TIMEOUT);
            let Some(gatherer) = turn.gatherer().filter(|_| has_timed_out) else { continue };
            context.counters.count(Counter::GatherTimeouts);
            self.form.note_stranded(gatherer);
            let suspect = match turn.undelivered()[..] {
                [Task { prover: Some(seat), cost, assigned_at, .. }] => {
                    self.form.note_straggler(seat, cost, now.since(assigned_at));
                    seat
                }
                _ => gatherer,
            };
            if turn.failed.contains(&true) {
                turn.start_over();
            }
            turn.failed[suspect.index()] = true;
            turn.dismiss(now, suspect);
        }
    }

    /// Gives a task to a free member that would finish it sooner. The first prover goes on, and whichever
    /// ends first counts.
    pub(super) fn overtake(&mut self, context: &mut Context, followers: &[Seat]) {
        let now = context.now;
        let mut tasks =
            self.unproved.values().flat_map(|it| (0..it.tasks.len()).map(move |at| (it, at)));
        let overtaken = tasks.find_map(|(turn, index)| {
            let task = &turn.tasks[index];
            Some((
                turn.height,
                index,
                task.prover?,
                self.overtaker(context, followers, turn, task)?,
            ))
        });
        let Some((height, index, slow, (takes, quick))) = overtaken else { return };

        context.counters.count(Counter::ProversSlow);
        let turn = self.unproved.get_mut(&height).expect("it was just read");
        let Task { span, cost, assigned_at, .. } = turn.tasks[index];
        let began = assigned_at.max(self.finished_at[slow.index()]);
        self.form.note_straggler(slow, cost, now.since(began));
        turn.failed[slow.index()] = true;
        turn.dismiss(now, slow);
        let task = Task::new(now, span, cost, quick, takes);
        if turn.is_cut() {
            turn.tasks[index] = task;
        } else if !turn.is_assigned() && span == turn.whole {
            turn.assign(now, quick, vec![task]);
        }
    }

    /// The member that should overtake `task`, if any should, and how long it would take.
    fn overtaker(
        &self,
        context: &Context,
        followers: &[Seat],
        turn: &Turn,
        task: &Task,
    ) -> Option<(Duration, Seat)> {
        let (now, slow) = (context.now, task.busy_prover()?);
        let time_left = self.time_left(now, slow, task);
        let is_sooner = |takes: Duration| takes * OVERTAKING.0 / 100 + OVERTAKING.1 < time_left;
        // When others are slow too the cause is the load, and to prove anything twice would add to it.
        let shown = || self.form.shown_beside(slow, task.assigned_at);
        let enough = if turn.is_cut() { turn.tasks.len() - 1 } else { 2 };
        let is_the_exception = shown().count() >= enough
            && shown().all(|slowness| is_sooner(task.cost.mul_f64(slowness).max(self.last_took)));
        if !is_the_exception {
            return None;
        }
        let members =
            self.provers(context, followers).chain((!context.stopping).then_some(context.seat));
        let takes = |seat| self.estimate(now, seat).finish(task.cost) + context.distances.to(seat);
        members
            .filter(|&seat| {
                self.is_free(seat) && !turn.failed[seat.index()] && is_sooner(takes(seat))
            })
            .min_by_key(|&seat| (seat == context.seat, takes(seat)))
            .map(|seat| (takes(seat), seat))
    }

    /// Takes a block from a gatherer that has no verdicts long after it should. A prover's word that
    /// it has finished, or soon will, shows nothing. Only one block is looked at, and only if a colleague is free.
    /// It is the oldest that has a prover, since an older one may be waiting for that very member.
    pub(super) fn replace_stranded(&mut self, context: &mut Context, followers: &[Seat]) {
        let now = context.now;
        let has_spare = self.provers(context, followers).any(|seat| self.is_free(seat));
        let oldest = self.unproved.values_mut().find(|turn| turn.gatherer().is_some());
        let Some(turn) = oldest.filter(|_| has_spare) else { return };
        let Some(gatherer) = turn.gatherer() else { return };
        // One slow proof is not multiplied: while this block is stuck, no other may come to correct it.
        let patience = turn.cost.max(self.last_took) + 2 * turn.cost + DAWDLING;
        if turn.stranded_at.is_none_or(|at| now < at) && now.since(turn.assigned_at) < patience {
            return;
        }
        context.counters.count(Counter::ProversSlow);
        if turn.submitted_at.is_some() || turn.proved_at().is_some() {
            self.form.note_stranded(gatherer);
        } else {
            for (task, seat) in turn.tasks.iter().filter_map(|it| Some((it, it.busy_prover()?))) {
                self.form.note_straggler(seat, task.cost, now.since(task.assigned_at));
                turn.failed[seat.index()] = true;
            }
            // Another gatherer would only wait for the same segments.
            if turn.is_cut() {
                turn.start_over();
            }
        }
        turn.failed[gatherer.index()] = true;
        turn.dismiss(now, gatherer);
    }

    /// The leader is spared for the sake of its clients, but it refuses them all while a block is
    /// overdue. So it then proves the oldest too, whatever holds that up. Nobody loses a task by this.
    pub(super) fn prove_overdue(&mut self, context: &mut Context) {
        let is_free = self.is_free(context.seat);
        let Some(turn) = self.unproved.values_mut().next() else { return };
        let due_at = turn.sealed_at + turn.cost + millis(context.settings.limits.unanchored_ms);
        if is_free && context.now > due_at && !turn.has_leaders_proof {
            turn.has_leaders_proof = true;
            let task = ProofTask { height: turn.height, span: turn.whole, gatherer: context.seat };
            context.tell(context.seat, ToShard::Prove(task));
        }
    }

    /// Gives a block with a long proof to a follower that declines turns, if every prover has failed
    /// with it, and tells whether it has. Verifiers read such a proof only once two members have sent it.
    pub(super) fn second_opinion(
        &mut self,
        context: &mut Context,
        prover: &Prover,
        height: Height,
        followers: &[Seat],
    ) -> bool {
        let Turn { failed, cost, whole, .. } = self.unproved[&height];
        let is_needed = prover.has_long_proof(height)
            && self.provers(context, followers).all(|seat| failed[seat.index()]);
        let can = |seat: &Seat| !failed[seat.index()] && self.executed[seat.index()] >= height;
        let declines = |seat: &Seat| self.declines[seat.index()] && self.is_free(*seat);
        let seat = followers.iter().copied().filter(can).find(declines);
        let Some(seat) = seat.filter(|_| is_needed) else { return false };
        // Each has one try in a round. Shunning would not keep one that is silent from the next.
        self.unproved.entry(height).and_modify(|turn| turn.failed[seat.index()] = true);
        let task = Task::new(context.now, whole, cost, seat, cost);
        self.assign(context, height, seat, vec![task], followers);
        true
    }

    /// Whether `busy` is worth waiting for: it would prove a block in under half the time that `free`
    /// would take. A task that is overdue counts for ever more time, so the wait has an end.
    pub(super) fn outruns(&self, now: Moment, cost: Duration, busy: Seat, free: Seat) -> bool {
        let takes = |seat| cost.mul_f64(self.form.slowness(seat));
        let own = self.tasks().filter(|task| task.busy_prover() == Some(busy));
        let wait = own.map(|task| task.due_at.0.abs_diff(now.0)).max();
        wait.is_some_and(|wait| 2 * (wait + takes(busy)) < takes(free))
    }

    /// Has a second follower prove the newest block too, unless the next would have to wait for that.
    pub(super) fn hedge(&mut self, context: &mut Context, followers: &[Seat]) {
        let (now, interval) = (context.now, millis(context.settings.block.interval_ms));
        let is_wanted = now < self.hedge_until && context.settings.proof.segments == 1;
        let Some(turn) = self.unproved.values().last().filter(|_| is_wanted) else { return };
        let provers = Vec::from_iter(self.provers(context, followers));
        let has_spare_time = !self.were_slow.contains(&true) && !provers.contains(&context.seat);
        let is_first_attempt = turn.is_assigned() && now.since(turn.sealed_at) < SILENCE;
        if !has_spare_time
            || !is_first_attempt
            || turn.backup.is_some()
            || turn.proved_at().is_some()
        {
            return;
        }
        let Turn { height, whole, cost, sealed_at, failed, .. } = *turn;
        let free = provers.iter().copied().filter(|&it| self.is_free(it) && !failed[it.index()]);
        let Some(seat) = free.min_by_key(|&it| self.form.rank(it, context.seat, cost)) else {
            return;
        };
        let next_seal = sealed_at + interval * MAX_HEDGED_PERCENT / 100;
        if provers
            .iter()
            .any(|&it| it != seat && now + self.estimate(now, it).busy_for <= next_seal)
        {
            context.counters.count(Counter::ProofsHedged);
            let backup = Task::new(now, whole, cost, seat, self.estimate(now, seat).finish(cost));
            self.unproved.entry(height).and_modify(|turn| turn.backup = Some(backup));
        }
    }
}
