//! The leader's view of one block that is not proved yet.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Block, Height, Piece, SEATS, Seat};
use kedge_proof::{MAX_SEGMENTS, Share, Span};
use kedge_wire::{ProofTask, Pulse, ToShard};

use crate::{context::Context, pulses::Pulses, settings::millis};

/// How soon a task that its prover has not confirmed is announced again.
const REMINDER: Duration = millis(60);

pub(super) struct Turn {
    pub(super) height: Height,
    /// All of its pieces, once it is sealed.
    pub(super) whole: Option<Span>,
    /// The sealed block's operations, and what proving it whole costs.
    pub(super) operations: u64,
    pub(super) cost: Duration,
    /// When this leader first saw it sealed.
    pub(super) sealed_at: Moment,
    /// The segments into which it has been cut so far, in order. A whole block has one.
    pub(super) parts: Vec<Part>,
    /// A member has at most one for each span.
    pub(super) attempts: Vec<Attempt>,
    /// The prover of one of several parts, who takes the proof to the verifiers. Without one, each
    /// prover keeps what it proves.
    pub(super) gatherer: Option<Seat>,
    /// The segments that the gatherer says have reached it.
    pub(super) received: Vec<Span>,
    /// Since when every part has been said to be proved.
    pub(super) complete_at: Option<Moment>,
    /// Since when each member has said that the verifiers have its proof.
    submissions: [Option<Moment>; SEATS],
    /// When the proof will count as stranded there.
    pub(super) stranded_at: Option<Moment>,
    /// An earlier leader may have dealt the block, and its provers have until then to say so.
    pub(super) claim_by: Option<Moment>,
    /// Only this leader's first go at a block is cut into segments.
    pub(super) may_cut: bool,
    /// Those whose proofs of it were rejected, stranded or undelivered.
    pub(super) failed: [bool; SEATS],
}

/// One segment, or a whole block.
#[derive(Clone, Copy)]
pub(super) struct Part {
    pub(super) span: Span,
    pub(super) operations: u64,
    /// What it pays of the block's cost, if the block is streamed. Otherwise it pays for its operations.
    pub(super) share: Option<Share>,
    pub(super) cost: Duration,
}

/// One member's go at one part.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) part: Part,
    pub(super) prover: Seat,
    pub(super) role: Role,
    pub(super) dealt_at: Moment,
    /// When word of its start would reach the leader. There is none while it waits for a thread.
    pub(super) began_at: Option<Moment>,
    /// The slowness that its prover has forecast.
    pub(super) forecast: Option<f64>,
    /// When its prover last spoke of it, by a clock that stands still while the leader does.
    pub(super) heard_at: Moment,
    pub(super) is_confirmed: bool,
    pub(super) is_proved: bool,
    /// Its prover has been silent for too long to be waited for.
    pub(super) is_lost: bool,
    /// An earlier leader dealt it, so nobody knows when it began.
    pub(super) is_inherited: bool,
    remind_at: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// The block is waiting for it.
    Awaited,
    /// It only shows how fast its prover is now.
    Trial,
    /// It has been given up, and may still be using a thread.
    Dismissed,
}

impl Turn {
    pub(super) fn new(now: Moment, height: Height) -> Self {
        Self {
            height,
            whole: None,
            operations: 0,
            cost: Duration::ZERO,
            sealed_at: now,
            parts: Vec::new(),
            attempts: Vec::new(),
            gatherer: None,
            received: Vec::new(),
            complete_at: None,
            submissions: [None; SEATS],
            stranded_at: None,
            claim_by: None,
            may_cut: true,
            failed: [false; SEATS],
        }
    }

    /// A block loses what was streamed if it has come to move a bucket, or has no piece left to pay the rest.
    pub(super) fn seal(&mut self, context: &Context, block: &Block) {
        let whole = Span::whole(block);
        (self.whole, self.sealed_at) = (Some(whole), context.now);
        (self.operations, self.cost) =
            (whole.operations(&block.pieces), context.settings.proof.of(block));
        if self.is_all_dealt() || !self.parts.iter().all(|part| part.span.fits(block)) {
            self.start_over();
        }
    }

    /// The first piece that is in no part.
    pub(super) fn dealt(&self) -> u32 {
        self.parts.last().map_or(0, |part| part.span.end)
    }

    pub(super) fn is_all_dealt(&self) -> bool {
        self.whole.is_some_and(|whole| whole.end == self.dealt())
    }

    pub(super) fn is_cut(&self) -> bool {
        self.parts.first().is_some_and(|part| Some(part.span) != self.whole)
    }

    /// What the operations that are in no part must pay together, if the block has `total` of them:
    /// their own share, or all that is unpaid if that is more. It also gives how many they are.
    pub(super) fn owed(&self, total: u64) -> (Share, u64) {
        let paid = |part: &Part| part.share.unwrap_or(Share::at_most(part.operations, total));
        let left = total.saturating_sub(self.parts.iter().map(|part| part.operations).sum());
        (Share::WHOLE.part(left, total).max(Share::unpaid(self.parts.iter().map(paid))), left)
    }

    /// The part for `span` of the sealed `block`, which no other part overlaps.
    pub(super) fn part(&self, context: &Context, block: &Block, span: Span) -> Part {
        let (owed, left) = self.owed(self.operations);
        let is_streamed = self.parts.iter().any(|part| part.share.is_some());
        let share = is_streamed.then(|| owed.part(span.operations(&block.pieces), left));
        Part::of(context, block, span, share)
    }

    /// The attempts that the block is waiting for, or has.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|it| it.role == Role::Awaited)
    }

    /// Those at `span` whose provers are still heard.
    pub(super) fn rivals(&self, span: Span) -> impl Iterator<Item = &Attempt> {
        self.awaited().filter(move |it| it.part.span == span && !it.is_lost)
    }

    /// The earliest attempt at each part that is not done.
    pub(super) fn first_attempts(&self) -> impl Iterator<Item = &Attempt> {
        let undone = self.parts.iter().filter(|part| !self.is_done(part.span));
        undone.filter_map(|part| self.rivals(part.span).next())
    }

    pub(super) fn is_done(&self, span: Span) -> bool {
        self.is_gathered(span) || self.rivals(span).any(|it| it.is_proved)
    }

    /// Whether the gatherer says that it has this segment from a colleague, or has them all.
    pub(super) fn is_gathered(&self, span: Span) -> bool {
        let is_submitted = self.gatherer.is_some() && self.submitted_at().is_some();
        is_submitted || self.received.contains(&span)
    }

    /// Whether `seat` is to take a proof of the block to the verifiers.
    pub(super) fn is_gatherer(&self, seat: Seat) -> bool {
        match self.whole.filter(|_| !self.is_cut()) {
            Some(whole) => self.rivals(whole).any(|it| it.prover == seat),
            None => self.gatherer == Some(seat),
        }
    }

    /// When the proof went to the verifiers.
    pub(super) fn submitted_at(&self) -> Option<Moment> {
        Seat::ALL.into_iter().filter_map(|seat| self.submitted_by(seat)).min()
    }

    pub(super) fn submitted_by(&self, seat: Seat) -> Option<Moment> {
        self.submissions[seat.index()].filter(|_| self.is_gatherer(seat))
    }

    pub(super) fn attempt_mut(&mut self, seat: Seat, span: Span) -> Option<&mut Attempt> {
        self.attempts.iter_mut().find(|it| (it.prover, it.part.span) == (seat, span))
    }

    pub(super) fn add(&mut self, attempt: Attempt) {
        self.attempts.retain(|it| (it.prover, it.part.span) != (attempt.prover, attempt.part.span));
        self.attempts.push(attempt);
    }

    /// Has every segment sent to `gatherer`, or kept by its prover until there is one again.
    pub(super) fn set_gatherer(&mut self, now: Moment, gatherer: Option<Seat>) {
        (self.gatherer, self.complete_at, self.stranded_at) = (gatherer, None, None);
        self.received.clear();
        for attempt in self.attempts.iter_mut().filter(|it| it.role == Role::Awaited) {
            attempt.remind_at = gatherer.map(|_| now).or(attempt.remind_at);
        }
    }

    /// Waits no longer for anything of `seat`'s. The others' segments stand.
    pub(super) fn dismiss(&mut self, seat: Seat) {
        if self.is_gatherer(seat) {
            self.set_gatherer(self.sealed_at, None);
        }
        self.attempts.iter_mut().filter(|it| it.prover == seat).for_each(Attempt::dismiss);
    }

    /// Gives up on every prover of the block, which is then proved whole.
    pub(super) fn start_over(&mut self) {
        self.attempts.iter_mut().for_each(Attempt::dismiss);
        self.set_gatherer(self.sealed_at, None);
        self.parts.clear();
        self.may_cut = false;
    }

    /// Takes over the tasks that members say they have. A gap between them becomes a part without
    /// a prover. A whole proof stands alone, as it does for its prover.
    pub(super) fn inherit(&mut self, context: &Context, block: &Block, pulses: &Pulses) {
        let (whole, mut claims) = (Span::whole(block), self.claims(context, pulses));
        claims.retain(|(_, said)| said.span.fits(block));
        claims.sort_by_key(|(seat, said)| (said.span != whole, said.span, said.gatherer != *seat));

        let mut gaps = Vec::new();
        for &(seat, ProofTask { span, .. }) in &claims {
            let start = self.dealt();
            if span.start >= start {
                gaps.extend((span.start > start).then_some(Span { start, end: span.start }));
                let part = Part::of(context, block, span, pulses.share(seat, self.height, span));
                self.add_inherited(context, part, seat);
            }
        }
        for gap in gaps {
            self.parts.push(self.part(context, block, gap));
        }
        self.parts.sort_by_key(|part| part.span);
        if self.parts.len() + usize::from(!self.is_all_dealt()) > MAX_SEGMENTS {
            self.start_over();
        } else if self.is_cut() {
            self.keep_gatherer(context.now, &claims);
        }
    }

    /// The same while the block is open and has these `pieces`. It tells whether the tasks follow one
    /// another from its start, so that more can be streamed after them.
    pub(super) fn inherit_open(
        &mut self,
        context: &Context,
        pieces: &[Piece],
        pulses: &Pulses,
    ) -> bool {
        let mut claims = self.claims(context, pulses);
        claims.sort_by_key(|(seat, said)| (said.span, said.gatherer != *seat));
        for &(seat, ProofTask { span, .. }) in &claims {
            if span.start < self.dealt() {
                continue;
            }
            let follows = span.start == self.dealt()
                && (span.start as usize + 1..=pieces.len()).contains(&(span.end as usize))
                && self.parts.len() + 1 < MAX_SEGMENTS;
            let Some(share) = pulses.share(seat, self.height, span).filter(|_| follows) else {
                return false;
            };
            let cost = context.settings.proof.of_share(share);
            let part = Part { span, operations: span.operations(pieces), share: Some(share), cost };
            self.add_inherited(context, part, seat);
        }
        self.keep_gatherer(context.now, &claims);
        true
    }

    /// The tasks that members say they have for this block.
    fn claims(&self, context: &Context, pulses: &Pulses) -> Vec<(Seat, ProofTask)> {
        let all = pulses.current(context.now).flat_map(|(seat, pulse)| {
            pulse.proved.iter().chain(&pulse.proving).map(move |said| (seat, *said))
        });
        all.filter(|(_, said)| said.height == self.height).collect()
    }

    fn add_inherited(&mut self, context: &Context, part: Part, seat: Seat) {
        self.parts.push(part);
        let attempt = Attempt::new(context, part, seat, Role::Awaited);
        self.add(Attempt { is_inherited: true, ..attempt });
    }

    fn keep_gatherer(&mut self, now: Moment, claims: &[(Seat, ProofTask)]) {
        let naming = |seat| claims.iter().filter(move |it| it.1.gatherer == seat);
        // While there is no gatherer, each task names its own prover.
        let was_gatherer = |&seat: &Seat| {
            naming(seat).any(|it| it.0 == seat)
                && (self.is_all_dealt() || naming(seat).any(|it| it.0 != seat))
        };
        let gatherer = self.awaited().map(|it| it.prover).find(was_gatherer);
        self.set_gatherer(now, gatherer);
    }

    /// The attempt that `seat` has spoken of, if it is really that member's.
    pub(super) fn hear(
        &mut self,
        context: &Context,
        seat: Seat,
        said: &ProofTask,
    ) -> Option<&mut Attempt> {
        let (gatherer, is_named) = (self.gatherer.unwrap_or(seat), self.gatherer.is_some());
        let attempt = self.attempt_mut(seat, said.span)?;
        attempt.heard_at = context.machine.awake_time(context.now);
        (attempt.is_confirmed, attempt.is_lost) = (true, false);
        if said.gatherer == gatherer {
            attempt.remind_at = None;
        } else if is_named && attempt.role == Role::Awaited {
            // A deputy has named another, while this leader was not heard.
            attempt.remind_at.get_or_insert(context.now);
        }
        Some(attempt)
    }

    pub(super) fn handle_pulse(&mut self, now: Moment, seat: Seat, pulse: &Pulse) {
        let submission = &mut self.submissions[seat.index()];
        *submission = pulse.submitted.contains(&self.height).then(|| submission.unwrap_or(now));
        if self.gatherer == Some(seat) {
            let received = pulse.received.iter().filter(|(height, _)| *height == self.height);
            self.received = received.map(|&(_, span)| span).collect();
        }
        let is_burning =
            |span| pulse.proving.iter().any(|it| (it.height, it.span) == (self.height, span));
        self.attempts.retain(|it| {
            it.prover != seat || it.role != Role::Dismissed || is_burning(it.part.span)
        });
    }

    /// Tells each prover of its task, until it has confirmed that.
    pub(super) fn announce(&mut self, context: &mut Context) {
        for attempt in &mut self.attempts {
            let Attempt { part: Part { span, share, .. }, prover, remind_at, .. } = *attempt;
            if remind_at.is_none_or(|at| at > context.now) {
                continue;
            }
            attempt.remind_at = Some(context.now + REMINDER + context.distances.to(prover));
            let gatherer = self.gatherer.unwrap_or(prover);
            let task = ProofTask { height: self.height, span, gatherer };
            let message = share.map_or(ToShard::Prove(task), |it| ToShard::ProveStreamed(task, it));
            context.tell(prover, message);
        }
    }
}

impl Part {
    fn of(context: &Context, block: &Block, span: Span, share: Option<Share>) -> Self {
        let cost = context.settings.proof.of_task(block, span, share);
        Self { span, operations: span.operations(&block.pieces), share, cost }
    }
}

impl Attempt {
    pub(super) fn new(context: &Context, part: Part, prover: Seat, role: Role) -> Self {
        Self {
            part,
            prover,
            role,
            dealt_at: context.now,
            began_at: None,
            forecast: None,
            heard_at: context.machine.awake_time(context.now),
            is_confirmed: false,
            is_proved: false,
            is_lost: false,
            is_inherited: false,
            remind_at: Some(context.now),
        }
    }

    pub(super) fn is_running(&self) -> bool {
        !self.is_proved && self.began_at.is_some()
    }

    pub(super) fn is_queued(&self) -> bool {
        !self.is_proved && self.began_at.is_none()
    }

    /// For how long its prover has not spoken of it, though it could have.
    pub(super) fn silence(&self, context: &Context) -> Duration {
        let way =
            if self.is_confirmed { Duration::ZERO } else { context.distances.to(self.prover) };
        context.machine.awake_time(context.now).since(self.heard_at + way)
    }

    /// Its prover may have forgotten it, and so is told again.
    pub(super) fn lose(&mut self, now: Moment) {
        (self.is_lost, self.remind_at) = (true, Some(now));
    }

    fn dismiss(&mut self) {
        (self.role, self.remind_at) = (Role::Dismissed, None);
    }
}
