//! Who proves what, as one pure function of all that the leader knows: [`Facts::next_step`].
//!
//! The oldest block comes first. A block loses a prover that has failed it, and is then given to
//! whoever would finish it soonest. Nothing else hands out a task or takes one away.

use std::time::Duration;

use kedge_ledger::{Block, Height, MAJORITY, Piece, SEATS, Seat, Size};
use kedge_proof::{Span, is_divisible};

use super::{
    Turns,
    cut::{self, Estimate},
    turn::{Task, Turn},
};
use crate::{
    Chain, context::Context, distances::grains, leader::room::share, prover::Prover,
    settings::millis,
};

/// A prover that has said nothing of its task for this long is replaced. That outlasts one TCP
/// retransmission. If the log's connection to it has fallen silent too, half as long is enough.
pub(super) const SILENCE: Duration = millis(300);
/// How long proved segments may take to reach their gatherer.
const GATHER_TIMEOUT: Duration = millis(400);
/// A prover that speaks, yet takes this much longer than three proofs should, is replaced too.
const DAWDLING: Duration = millis(3000);
/// A colleague overtakes a task if it would finish first though it took this many hundredths of the
/// time that it should, and this much more. Less would not be worth proving anything twice.
const OVERTAKING: (u32, Duration) = (125, millis(50));
/// Blocks are cut only while their segments take at most so many intervals.
const MAX_STRETCH: f64 = 1.5;
/// Backups may stretch the time between two seals to this many hundredths of an interval.
const MAX_HEDGED_PERCENT: u32 = 130;

pub(super) struct Facts<'a> {
    pub(super) turns: &'a Turns,
    pub(super) context: &'a Context,
    /// Those that are heard, and have the log.
    pub(super) followers: &'a [Seat],
}

/// One change to who proves a block.
pub(super) enum Step {
    /// This member loses its part in the block.
    Dismiss(Seat, Fault),
    /// The task at this index goes to another. Any earlier prover goes on, and the first to end counts.
    Reassign(usize, Task),
    /// The whole block gets provers.
    Assign {
        gatherer: Seat,
        tasks: Vec<Task>,
        /// A member that has sat out for long, and gets a copy of the first task to show if it has mended.
        audition: Option<Seat>,
    },
    /// A follower that declines turns proves it after all.
    SecondOpinion(Seat),
    /// A second follower proves it too, in case the first dies.
    Backup(Task),
    /// The leader proves it too. Nobody loses a task by this.
    Rescue,
}

#[derive(Clone, Copy)]
pub(super) enum Fault {
    Silent,
    /// The segments are proved, and have not all reached the gatherer.
    Undelivered,
    /// There are no verdicts, long after there should be.
    Stranded,
}

impl Facts<'_> {
    /// What to do next, and to which block. Taking the steps one by one soon leaves none.
    pub(super) fn next_step(&self, chain: &Chain, prover: &Prover) -> Option<(Height, Step)> {
        let turns = || self.turns.unproved.values();
        let of = |turn: &Turn, step: Option<Step>| Some((turn.height, step?));
        let mend = |turn: &Turn| {
            let step = self.undelivered(turn).or_else(|| self.stranded(turn));
            step.or_else(|| self.overtaken(turn)).or_else(|| self.vacancy(turn, chain, prover))
        };
        // Silence is looked for in all blocks first, so that no task goes to a member that is gone.
        (turns().find_map(|turn| of(turn, self.silent(turn))))
            .or_else(|| turns().find_map(|turn| of(turn, mend(turn))))
            .or_else(|| turns().next().and_then(|oldest| of(oldest, self.rescue(oldest))))
            .or_else(|| turns().last().and_then(|newest| of(newest, self.backup(newest, chain))))
    }

    /// Whether a block that was sealed now could be proved at once, and no sooner by waiting.
    pub(super) fn has_free_prover(&self) -> bool {
        // A leader's proofs give way to its clients, so a follower that is busy may still be quicker.
        let finish = |seat| self.estimate(seat).finish(self.context.settings.proof.of_orders(0));
        let is_outrun =
            |seat| seat == self.context.seat && self.provers().any(|it| finish(it) < finish(seat));
        self.turns.unproved.values().all(Turn::is_assigned)
            && self.provers().any(|seat| self.is_free(seat) && !is_outrun(seat))
    }

    /// Those who may prove, next in turn first. The leader is spared while three followers can,
    /// and is chosen then only if they are slow.
    pub(super) fn provers(&self) -> impl Iterator<Item = Seat> {
        let Turns { executed, shunned_until, last_chosen, .. } = self.turns;
        let own = self.context.seat;
        let is_fit = move |seat: &Seat| {
            self.followers.contains(seat)
                && executed[seat.index()].plus(crate::MAX_PROVER_LAG) >= executed[own.index()]
                && shunned_until[seat.index()] <= self.context.now
        };
        let spared = Seat::ALL.into_iter().filter(is_fit).count() >= MAJORITY;
        let rota = last_chosen.others().chain([*last_chosen]);
        rota.filter(move |seat| if *seat == own { !spared } else { is_fit(seat) })
    }

    fn silent(&self, turn: &Turn) -> Option<Step> {
        let Context { now, seat: own, distances, .. } = self.context;
        turn.all_tasks().find_map(|task| {
            // Once the gatherer has all the segments, their provers are no longer needed.
            let is_needed = |it: &Seat| turn.submitted_at.is_none() || turn.gatherer() == Some(*it);
            let seat = task.prover.filter(is_needed)?;
            let is_heard = seat == *own || self.followers.contains(&seat);
            let way = if task.confirmed_at.is_none() { distances.to(seat) } else { Duration::ZERO };
            let patience = if is_heard { SILENCE } else { SILENCE / 2 };
            (now.since(task.heard_at + way) >= patience)
                .then_some(Step::Dismiss(seat, Fault::Silent))
        })
    }

    /// Either end of a link may be at fault. The gatherer is blamed, unless one segment alone is missing.
    fn undelivered(&self, turn: &Turn) -> Option<Step> {
        let is_gathering = turn.is_cut() && turn.submitted_at.is_none();
        if !is_gathering || self.context.now.since(turn.proved_at()?) < GATHER_TIMEOUT {
            return None;
        }
        let suspect = match turn.undelivered()[..] {
            [Task { prover: Some(seat), .. }] => seat,
            _ => turn.gatherer()?,
        };
        Some(Step::Dismiss(suspect, Fault::Undelivered))
    }

    /// A prover's word that it has finished, or soon will, shows nothing. Only the oldest block that
    /// has a prover is looked at, since an older one may be waiting for that very member.
    fn stranded(&self, turn: &Turn) -> Option<Step> {
        let now = self.context.now;
        let oldest = self.turns.unproved.values().find(|it| it.gatherer().is_some())?;
        // One slow proof is not multiplied: while this block is stuck, no other may come to correct it.
        let patience = turn.cost.max(self.turns.last_took) + 2 * turn.cost + DAWDLING;
        let is_stranded =
            turn.stranded_at.is_some_and(|at| now >= at) || now.since(turn.assigned_at) >= patience;
        let has_spare = || self.provers().any(|seat| self.is_free(seat));
        (oldest.height == turn.height && is_stranded && has_spare())
            .then_some(Step::Dismiss(turn.gatherer()?, Fault::Stranded))
    }

    /// Gives a task to a free member that would finish it sooner.
    fn overtaken(&self, turn: &Turn) -> Option<Step> {
        let (context, turns) = (self.context, self.turns);
        turn.tasks.iter().enumerate().find_map(|(index, task)| {
            let slow = task.busy_prover()?;
            let time_left = self.time_left(slow, task);
            let is_sooner = |takes: Duration| takes * OVERTAKING.0 / 100 + OVERTAKING.1 < time_left;
            // When others are slow too the cause is the load, and to prove anything twice would add to it.
            let shown = || turns.form.shown_beside(slow, task.assigned_at);
            let enough = if turn.is_cut() { turn.tasks.len() - 1 } else { 2 };
            let is_quick = |slowness| is_sooner(task.cost.mul_f64(slowness).max(turns.last_took));
            if shown().count() < enough || !shown().all(is_quick) {
                return None;
            }
            let takes = |seat| self.estimate(seat).finish(task.cost) + context.distances.to(seat);
            let quick = (self.provers().chain((!context.stopping).then_some(context.seat)))
                .filter(|&it| self.is_free(it) && !turn.failed[it.index()] && is_sooner(takes(it)))
                .min_by_key(|&seat| (seat == context.seat, takes(seat)))?;
            let task = Task::new(context.now, task.span, task.cost, quick, takes(quick));
            Some(Step::Reassign(index, task))
        })
    }

    /// Finds a prover for a block, or for a segment, that has none.
    fn vacancy(&self, turn: &Turn, chain: &Chain, prover: &Prover) -> Option<Step> {
        if turn.is_assigned() || turn.claim_by.is_some() {
            return None;
        }
        if !turn.is_cut() {
            let block = &chain.provable(turn.height).expect("it is unanchored").block;
            let step = self.segments(turn, block).or_else(|| self.second_opinion(turn, prover));
            return step.or_else(|| self.whole(turn));
        }
        let index = turn.tasks.iter().position(|task| task.prover.is_none())?;
        let Task { span, cost, .. } = turn.tasks[index];
        let rank = |&seat: &Seat| (turn.failed[seat.index()], self.estimate(seat).finish(cost));
        let seat = self.segment_provers().min_by_key(rank)?;
        Some(Step::Reassign(index, self.task(seat, span, cost)))
    }

    /// Cuts a new block into segments, if that pays.
    fn segments(&self, turn: &Turn, block: &Block) -> Option<Step> {
        let (context, Turns { unproved, form, backoff, .. }) = (self.context, self.turns);
        let cost = context.settings.proof;
        let with_verifiers = unproved.values().filter(|it| it.submitted_at.is_some()).count();
        if !turn.may_cut
            || cost.segments == 1
            || !backoff.is_over(context.now)
            || with_verifiers >= 2
        {
            return None;
        }
        let provers = Vec::from_iter(self.segment_provers().map(|seat| self.estimate(seat)));
        let shares =
            cut::shares(provers, cost.segments.into(), cost.fixed(), turn.cost - cost.fixed());
        let operations = Vec::from_iter(block.pieces.iter().map(Piece::operations));
        let task = |(seat, span)| self.task(seat, span, cost.of_segment(block, span));
        let tasks = Vec::from_iter(cut::spans(&shares, &operations).into_iter().map(task));
        let whole = self.segment_provers().map(|it| self.estimate(it).finish(turn.cost)).min()?;
        let is_sooner = tasks.len() > 1 && tasks.iter().all(|it| it.due_at < context.now + whole);
        if !is_sooner || !self.keeps_pace(turn, block) || !is_divisible(&block.pieces) {
            return None;
        }
        let team =
            || self.segment_provers().filter(|&it| tasks.iter().any(|t| t.prover == Some(it)));
        // Beside the main leader, each segment crosses a wide link at most once, and the proof never.
        let way = |seat: Seat| grains(context.distances.to_main_leader[seat.index()]);
        let has_neighbour = team().any(|it| it != context.seat && way(it) <= way(context.seat));
        let spared = has_neighbour.then_some(context.seat);
        let gatherer = team().min_by_key(|&it| (form.rank(it, spared, turn.cost), way(it)))?;
        Some(self.assignment(gatherer, tasks))
    }

    /// Whether provers could go on cutting such blocks. Segments that outlast the interval make later
    /// blocks come less often, so those need room to grow. Earlier tasks are left out of this, or a
    /// whole proof would keep its prover busy for long enough to have the next block proved whole too.
    fn keeps_pace(&self, turn: &Turn, block: &Block) -> bool {
        let (settings, form) = (&self.context.settings, &self.turns.form);
        // Whatever slows all that are at work would slow an idle member too.
        let busy = self.turns.tasks().filter(|it| it.busy_prover().is_some());
        let began = busy.map(|it| it.assigned_at).min();
        let at_best = began.and_then(|it| form.best_since(it)).unwrap_or(1.0);
        let rested = |seat| Estimate {
            seat,
            busy_for: Duration::ZERO,
            slowness: form.slowness(seat).max(at_best),
        };
        let (team, fixed) =
            (Vec::from_iter(self.segment_provers().map(rested)), settings.proof.fixed());
        let (_, pace_s) = cut::team(team, settings.proof.segments.into(), fixed, turn.cost - fixed);

        let (size, room) =
            (block.pieces.iter().map(Piece::size).sum::<Size>(), share(self.context));
        let growth = f64::min(
            room.operations as f64 / size.operations as f64,
            room.bytes as f64 / size.bytes as f64,
        );
        pace_s <= millis(settings.block.interval_ms).as_secs_f64() * growth.clamp(1.0, MAX_STRETCH)
    }

    /// Verifiers read a long proof only once two members have sent it. So if every prover has failed
    /// with one, a follower that declines turns is asked.
    fn second_opinion(&self, turn: &Turn, prover: &Prover) -> Option<Step> {
        let Turns { executed, declines, .. } = self.turns;
        if !prover.has_long_proof(turn.height) || !self.have_all_failed(turn) {
            return None;
        }
        let can = |seat: &Seat| !turn.failed[seat.index()] && executed[seat.index()] >= turn.height;
        let declines = |seat: &Seat| declines[seat.index()] && self.is_free(*seat);
        self.followers.iter().copied().filter(can).find(declines).map(Step::SecondOpinion)
    }

    fn whole(&self, turn: &Turn) -> Option<Step> {
        let (own, Turns { unproved, form, .. }) = (self.context.seat, self.turns);
        let Turn { failed, cost, whole, .. } = *turn;
        let all_failed = self.have_all_failed(turn);
        let may_try = |seat: &Seat| self.is_free(*seat) && (all_failed || !failed[seat.index()]);
        // A block that has lost its prover does not wait for backups of later ones.
        let has_follower = self.provers().any(|seat| may_try(&seat));
        if !has_follower && unproved.values().all(|turn| turn.backup.is_none()) {
            return None;
        }
        let is_on_trial = |seat| form.is_auditioning(seat, |it| unproved.contains_key(&it));
        let rank = |&seat: &Seat| (is_on_trial(seat), form.rank(seat, Some(own), cost));
        // The leader stands in for a bad machine or two. If nearly all are slow, the cause is the load.
        let has_bad_machines = self.provers().filter(|it| rank(it) < rank(&own)).count() >= 2;
        let team = || self.provers().chain((has_bad_machines || !has_follower).then_some(own));
        let seat = team().filter(may_try).min_by_key(|it| (rank(it), form.next_turn(*it, cost)))?;
        let is_worth_a_wait = |it: Seat| !failed[it.index()] && self.outruns(cost, it, seat);
        (!team().any(is_worth_a_wait))
            .then(|| self.assignment(seat, vec![self.task(seat, whole, cost)]))
    }

    /// The leader is spared for the sake of its clients, but it refuses them all while a block is
    /// overdue. So it then proves the oldest too, whatever holds that up.
    fn rescue(&self, turn: &Turn) -> Option<Step> {
        let Context { now, seat, settings, .. } = self.context;
        let due_at = turn.sealed_at + turn.cost + millis(settings.limits.unanchored_ms);
        (*now > due_at && !turn.has_leaders_proof && self.is_free(*seat)).then_some(Step::Rescue)
    }

    /// A whole proof that is lost takes too long to make again. So for a while after a prover has
    /// fallen silent, a follower makes a backup of each, unless the next block would have to wait.
    fn backup(&self, turn: &Turn, chain: &Chain) -> Option<Step> {
        let (Context { now, seat: own, settings, .. }, turns) = (self.context, self.turns);
        let is_wanted = *now < turns.hedge_until && settings.proof.segments == 1;
        // Followers that check heavy blocks have no time for backups, and are easily taken for silent.
        let has_spare_time = || {
            chain.unanchored().last().is_some_and(|it| it.load() < settings.limits.starved_orders)
                && !turns.were_slow.contains(&true)
                && self.provers().all(|it| it != *own)
        };
        let is_first_attempt = turn.is_assigned() && now.since(turn.sealed_at) < SILENCE;
        let is_covered = turn.backup.is_some() || turn.proved_at().is_some();
        if !is_wanted || !is_first_attempt || is_covered || !has_spare_time() {
            return None;
        }
        let free = self.provers().filter(|&it| self.is_free(it) && !turn.failed[it.index()]);
        let seat = free.min_by_key(|&it| turns.form.rank(it, Some(*own), turn.cost))?;
        let next_seal =
            turn.sealed_at + millis(settings.block.interval_ms) * MAX_HEDGED_PERCENT / 100;
        let takes_next = |it| it != seat && *now + self.estimate(it).busy_for <= next_seal;
        self.provers().any(takes_next).then(|| Step::Backup(self.task(seat, turn.whole, turn.cost)))
    }

    fn assignment(&self, gatherer: Seat, tasks: Vec<Task>) -> Step {
        let is_idle = |&it: &Seat| self.is_free(it) && tasks.iter().all(|t| t.prover != Some(it));
        let is_due =
            |&it: &Seat| self.turns.form.needs_audition(self.context.now, it, tasks[0].cost);
        let audition = self.provers().filter(is_idle).find(is_due);
        Step::Assign { gatherer, tasks, audition }
    }

    pub(super) fn have_all_failed(&self, turn: &Turn) -> bool {
        self.provers().all(|seat| turn.failed[seat.index()])
    }

    /// Whether `busy` is worth waiting for: it would prove a block in under half the time that `free`
    /// would take. A task that is overdue counts for ever more time, so the wait has an end.
    fn outruns(&self, cost: Duration, busy: Seat, free: Seat) -> bool {
        let takes = |seat| cost.mul_f64(self.turns.form.slowness(seat));
        let wait = self.tasks_of(busy).map(|it| it.due_at.0.abs_diff(self.context.now.0)).max();
        wait.is_some_and(|wait| 2 * (wait + takes(busy)) < takes(free))
    }

    /// Each missing prover makes every segment longer, so the leader stands in for the first already.
    fn segment_provers(&self) -> impl Iterator<Item = Seat> {
        let Context { seat: own, settings, stopping, .. } = self.context;
        let wanted = usize::from(settings.proof.segments).min(SEATS - 1);
        let others = || self.provers().filter(|seat| *seat != *own);
        let count = others().count();
        let stands_in = count < MAJORITY || (count < wanted && !stopping);
        others().chain(stands_in.then_some(*own))
    }

    fn task(&self, seat: Seat, span: Span, cost: Duration) -> Task {
        Task::new(self.context.now, span, cost, seat, self.estimate(seat).finish(cost))
    }

    /// A prover's tasks run one after another.
    fn estimate(&self, seat: Seat) -> Estimate {
        let slowness = self.turns.form.slowness(seat);
        let oldest = self.tasks_of(seat).min_by_key(|task| task.assigned_at);
        let busy_for = oldest.map_or(Duration::ZERO, |oldest| {
            let waiting = self.tasks_of(seat).map(|task| task.cost).sum::<Duration>() - oldest.cost;
            self.time_left(seat, oldest) + waiting.mul_f64(slowness)
        });
        Estimate { seat, busy_for, slowness }
    }

    /// A task that is overdue is expected to take as long again as it is overdue.
    fn time_left(&self, seat: Seat, task: &Task) -> Duration {
        let began = self.turns.began(seat, task);
        task.cost.mul_f64(self.turns.form.slowness(seat)).abs_diff(self.context.now.since(began))
    }

    fn is_free(&self, seat: Seat) -> bool {
        self.tasks_of(seat).next().is_none()
    }

    fn tasks_of(&self, seat: Seat) -> impl Iterator<Item = &Task> {
        self.turns.tasks().filter(move |task| task.busy_prover() == Some(seat))
    }
}
