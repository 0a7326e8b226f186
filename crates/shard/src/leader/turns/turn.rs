//! The leader's view of one block that is not proved yet.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Block, Height, SEATS, Seat};
use kedge_proof::{MAX_SEGMENTS, Span};
use kedge_wire::{ProofTask, ToShard};

use crate::{context::Context, pulses::Pulses, settings::millis};

/// How soon a task that its prover has not confirmed is announced again.
const REMINDER: Duration = millis(60);

pub(super) struct Turn {
    pub(super) height: Height,
    pub(super) whole: Span,
    /// What proving it whole costs.
    pub(super) cost: Duration,
    /// When this leader first saw it sealed.
    pub(super) sealed_at: Moment,
    /// One for each segment. It is empty while the block has no prover at all.
    pub(super) tasks: Vec<Task>,
    /// A second whole proof. Its prover keeps it, and takes over if the first is dismissed.
    pub(super) backup: Option<Task>,
    /// The prover of one of the tasks, who takes the proof to the verifiers.
    gatherer: Option<Seat>,
    /// When the gatherer was chosen.
    pub(super) assigned_at: Moment,
    /// An earlier leader may have given the block to somebody, who has until then to say so.
    pub(super) claim_by: Option<Moment>,
    /// Only this leader's first attempt at a block is cut into segments.
    pub(super) may_cut: bool,
    /// Whether the leader has begun a proof of its own, beside the tasks, because the block is overdue.
    pub(super) has_leaders_proof: bool,
    /// The segments that the gatherer says have reached it.
    pub(super) received: Vec<Span>,
    /// When its proof went to the verifiers, and when it will count as stranded there.
    pub(super) submitted_at: Option<Moment>,
    pub(super) stranded_at: Option<Moment>,
    /// Those whose proofs were rejected, or who were too slow or were stranded.
    pub(super) failed: [bool; SEATS],
}

/// One segment, or a whole block, and who proves it.
#[derive(Clone, Copy)]
pub(super) struct Task {
    pub(super) span: Span,
    pub(super) cost: Duration,
    pub(super) prover: Option<Seat>,
    pub(super) assigned_at: Moment,
    /// When it should be proved, going by its prover's other tasks and recent speed.
    pub(super) due_at: Moment,
    /// When the prover first said that it was at work on it.
    pub(super) confirmed_at: Option<Moment>,
    pub(super) proved_at: Option<Moment>,
    /// When the prover last spoke of it.
    pub(super) heard_at: Moment,
    remind_at: Option<Moment>,
}

impl Turn {
    pub(super) fn new(now: Moment, height: Height, whole: Span, cost: Duration) -> Self {
        Self {
            height,
            whole,
            cost,
            sealed_at: now,
            tasks: Vec::new(),
            backup: None,
            gatherer: None,
            assigned_at: now,
            claim_by: None,
            may_cut: true,
            has_leaders_proof: false,
            received: Vec::new(),
            submitted_at: None,
            stranded_at: None,
            failed: [false; SEATS],
        }
    }

    pub(super) fn gatherer(&self) -> Option<Seat> {
        self.gatherer
    }

    pub(super) fn all_tasks(&self) -> impl Iterator<Item = &Task> {
        self.tasks.iter().chain(&self.backup)
    }

    pub(super) fn is_cut(&self) -> bool {
        self.tasks.len() > 1
    }

    /// Whether every part of the block has a prover.
    pub(super) fn is_assigned(&self) -> bool {
        self.gatherer.is_some() && self.tasks.iter().all(|task| task.prover.is_some())
    }

    /// When the last segment was proved, or the gatherer was chosen if that was later.
    pub(super) fn proved_at(&self) -> Option<Moment> {
        self.gatherer?;
        self.tasks.iter().try_fold(self.assigned_at, |latest, it| Some(latest.max(it.proved_at?)))
    }

    /// The colleagues' segments that have not reached the gatherer.
    pub(super) fn undelivered(&self) -> Vec<Task> {
        let is_missing =
            |task: &&Task| task.prover != self.gatherer && !self.received.contains(&task.span);
        self.tasks.iter().filter(is_missing).copied().collect()
    }

    pub(super) fn assign(&mut self, now: Moment, gatherer: Seat, tasks: Vec<Task>) {
        (self.gatherer, self.tasks) = (Some(gatherer), tasks);
        (self.assigned_at, self.may_cut) = (now, false);
        self.received.clear();
    }

    /// Takes the word of `seat` that it is proving the whole block, if nobody else has been asked to.
    pub(super) fn adopt(&mut self, now: Moment, seat: Seat) {
        if self.gatherer.is_none() && !self.failed[seat.index()] {
            let task = Task::new(self.assigned_at, self.whole, self.cost, seat, self.cost);
            let task = Task { heard_at: now, remind_at: None, ..task };
            self.assign(self.assigned_at, seat, vec![task]);
        }
    }

    /// Takes over the tasks that members say they have. Any part of the block that nobody speaks of
    /// becomes a task without a prover. A whole proof stands alone, as it does for its prover.
    pub(super) fn inherit(&mut self, context: &Context, block: &Block, pulses: &Pulses) {
        let (now, mut claims) = (context.now, Vec::new());
        for (seat, pulse) in pulses.current(now) {
            let said = pulse.proved.iter().chain(&pulse.proving);
            let said = said.filter(|it| it.height == self.height && it.span.fits(block));
            claims.extend(said.map(|said| (seat, *said)));
        }
        claims.sort_by_key(|(seat, said)| {
            (said.span != self.whole, said.span, said.gatherer != *seat)
        });
        let task = |span, prover: Option<Seat>| {
            let cost = context.settings.proof.of_segment(block, span);
            Task { prover, ..Task::new(now, span, cost, context.seat, cost) }
        };
        let (mut tasks, mut reached) = (Vec::new(), 0);
        for &(seat, ProofTask { span, .. }) in &claims {
            if span.start >= reached {
                let gap = Span { start: reached, end: span.start };
                tasks.extend((gap.start < gap.end).then(|| task(gap, None)));
                tasks.push(task(span, Some(seat)));
                reached = span.end;
            }
        }
        let rest = Span { start: reached, ..self.whole };
        tasks.extend((rest.start < rest.end).then(|| task(rest, None)));

        let provers = || tasks.iter().filter_map(|task| task.prover);
        let was_gatherer =
            |&seat: &Seat| claims.iter().any(|it| (it.0, it.1.gatherer) == (seat, seat));
        let gatherer = provers().find(was_gatherer).or(provers().next());
        if let Some(gatherer) = gatherer.filter(|_| tasks.len() <= MAX_SEGMENTS) {
            self.assign(now, gatherer, tasks);
        }
    }

    /// The task that `seat` has spoken of, if it is really that member's.
    pub(super) fn hear(&mut self, now: Moment, seat: Seat, said: &ProofTask) -> Option<&mut Task> {
        let is_it = |task: &&mut Task| task.prover == Some(seat) && task.span == said.span;
        let task = self.tasks.iter_mut().chain(&mut self.backup).find(is_it)?;
        task.heard_at = now;
        if self.gatherer == Some(said.gatherer) {
            task.remind_at = None;
        }
        Some(task)
    }

    /// Takes its tasks from `seat`. The other segments stand, and go to a new gatherer if need be.
    pub(super) fn dismiss(&mut self, now: Moment, seat: Seat) {
        self.backup.take_if(|task| task.prover == Some(seat));
        for task in self.tasks.iter_mut().filter(|task| task.prover == Some(seat)) {
            (task.prover, task.proved_at) = (None, None);
        }
        if self.gatherer != Some(seat) {
            return;
        }
        let mut tasks = self.backup.map_or(std::mem::take(&mut self.tasks), |backup| vec![backup]);
        self.start_over();
        if let Some(gatherer) = tasks.iter().find_map(|task| task.prover) {
            tasks.iter_mut().for_each(|task| task.remind_at = Some(now));
            self.assign(now, gatherer, tasks);
        }
    }

    /// Gives up on every prover of the block, which is then proved whole.
    pub(super) fn start_over(&mut self) {
        (self.gatherer, self.submitted_at, self.stranded_at) = (None, None, None);
        (self.tasks, self.backup) = (Vec::new(), None);
    }

    /// Tells each prover of its task, until it has confirmed that.
    pub(super) fn announce(&mut self, context: &mut Context) {
        let Some(gatherer) = self.gatherer else { return };
        for task in self.tasks.iter_mut().chain(&mut self.backup) {
            if let Some(prover) = task.prover
                && task.remind_at.is_some_and(|at| at <= context.now)
            {
                task.remind_at = Some(context.now + REMINDER + context.distances.to(prover));
                let task = ProofTask { height: self.height, span: task.span, gatherer };
                context.tell(prover, ToShard::Prove(task));
            }
        }
    }
}

impl Task {
    /// A task that `prover` is expected to have finished in `due_in` from `now`.
    pub(super) fn new(
        now: Moment,
        span: Span,
        cost: Duration,
        prover: Seat,
        due_in: Duration,
    ) -> Self {
        Self {
            span,
            cost,
            prover: Some(prover),
            assigned_at: now,
            due_at: now + due_in,
            confirmed_at: None,
            proved_at: None,
            heard_at: now,
            remind_at: Some(now),
        }
    }

    /// The member that is at work on it.
    pub(super) fn busy_prover(&self) -> Option<Seat> {
        self.prover.filter(|_| self.proved_at.is_none())
    }
}
