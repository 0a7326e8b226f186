//! Who proves which block.
//!
//! Followers prove in turn, so that blocks are proved in a pipeline. A turn is only a hint: any
//! member can prove any unanchored block, and two proving the same one waste nothing but time.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Height, MAJORITY, SEATS, Seat};
use kedge_service::Counter;
use kedge_wire::{ANCHORS_KEPT, Pulse, ToShard};

use super::form::Form;
use crate::{Chain, context::Context, prover::Prover, settings::millis};

/// A prover that has said nothing of its block for this long is replaced.
const SILENCE: Duration = millis(300);
/// How long it is then passed over.
const SHUNNED: Duration = millis(1000);
/// How soon an unanswered turn is announced again.
const REMINDER: Duration = millis(60);
/// A prover that speaks, yet takes this much longer than three proofs should, is replaced too.
const DAWDLING: Duration = millis(3000);
/// A proof is stranded once a later one has its verdicts, and it has waited so many times as long as
/// that did, and at least as long as a prover takes to try two more verifiers.
const STRANDED: (u32, Duration) = (4, millis(500));
/// A proof is slow if it takes this many hundredths of its cost. With the usual settings, its payments
/// have then waited over 2 s already.
const SLOW_PERCENT: u32 = 140;
/// How many blocks a prover may have yet to execute. One that has restarted holds the whole log
/// long before it has replayed it, and would sit on its turn until then.
const MAX_LAG: u64 = 2;

/// A block that is not proved yet.
struct Turn {
    prover: Option<Seat>,
    cost: Duration,
    assigned_at: Moment,
    /// When the prover last spoke of it. With no prover, it is not assigned until silence follows.
    heard_at: Option<Moment>,
    remind_at: Option<Moment>,
    /// When its proof went to the verifiers, and when it will count as stranded there.
    submitted_at: Option<Moment>,
    stranded_at: Option<Moment>,
    /// Those whose proofs were rejected, or who dawdled or were stranded.
    failed: [bool; SEATS],
}

pub(crate) struct Turns {
    unproved: BTreeMap<Height, Turn>,
    /// Blocks up to here have been given a turn, or needed none.
    known: Height,
    /// Blocks up to here were sealed by earlier leaders, and somebody may be proving them.
    inherited: Height,
    /// The last block that each member has endorsed in this term, and so has executed.
    executed: [Height; SEATS],
    last_chosen: Seat,
    /// How long the latest follower's proof took, from its turn until it went to the verifiers.
    last_took: Duration,
    /// Whether each of the latest two proofs was slow. One alone may just have had a bad machine.
    were_slow: [bool; 2],
    shunned_until: [Moment; SEATS],
    form: Form,
}

impl Turns {
    pub(crate) fn new(context: &Context, chain: &Chain) -> Self {
        Self {
            unproved: BTreeMap::new(),
            known: Height(0),
            inherited: chain.closed(),
            executed: [chain.sealed(); SEATS],
            last_chosen: context.seat,
            last_took: Duration::ZERO,
            were_slow: [false; 2],
            shunned_until: Default::default(),
            form: Form::new(context.now),
        }
    }

    pub(crate) fn handle_pulse(&mut self, context: &Context, seat: Seat, pulse: &Pulse) {
        self.form.note_submitted(context.now, seat, &pulse.submitted);
        if pulse.stopping {
            self.shunned_until[seat.index()] = context.now + SILENCE;
        }
        let proving = pulse.proving.iter().map(|height| (height, false));
        for (height, submitted) in proving.chain(pulse.submitted.iter().map(|it| (it, true))) {
            if let Some(turn) = self.unproved.get_mut(height)
                && turn.prover.map_or(!turn.failed[seat.index()], |prover| prover == seat)
            {
                if submitted && turn.submitted_at.is_none() {
                    let took = context.now.since(turn.assigned_at);
                    self.form.note_proof(seat, turn.cost, took);
                    self.were_slow = [self.were_slow[1], took > turn.cost * SLOW_PERCENT / 100];
                    self.last_took = if seat == context.seat { self.last_took } else { took };
                }
                turn.prover = Some(seat);
                turn.heard_at = Some(context.now);
                turn.remind_at = None;
                turn.submitted_at = submitted.then(|| turn.submitted_at.unwrap_or(context.now));
            }
        }
    }

    /// `seat` has its verdicts, which also shows what the verifiers can do for earlier proofs.
    pub(crate) fn handle_proved(&mut self, context: &Context, seat: Seat, height: Height) {
        let Some(turn) = self.unproved.get(&height).filter(|it| !it.failed[seat.index()]) else {
            return;
        };
        if turn.prover != Some(seat) {
            return self.form.note_overtaking(seat);
        }
        let Some(submitted_at) = turn.submitted_at else { return };
        let took = context.now.since(submitted_at);
        self.form.note_hearing(seat, took);
        for turn in self.unproved.values_mut().filter(|turn| turn.prover != Some(seat)) {
            if let Some(at) = turn.submitted_at.filter(|&at| at < submitted_at) {
                turn.stranded_at.get_or_insert(at + (STRANDED.0 * took).max(STRANDED.1));
            }
        }
    }

    pub(crate) fn handle_endorsement(&mut self, seat: Seat, height: Height) {
        self.executed[seat.index()] = height.max(self.executed[seat.index()]);
    }

    /// A prover whose connection has closed is not waited for. Should it live, its proof still counts.
    pub(crate) fn handle_link_down(&mut self, seat: Seat) {
        self.unproved.values_mut().filter(|it| it.prover == Some(seat)).for_each(Turn::vacate);
    }

    pub(crate) fn handle_rejection(&mut self, height: Height, prover: Seat) {
        if let Some(turn) = self.unproved.get_mut(&height) {
            turn.failed[prover.index()] = true;
            if turn.prover == Some(prover) {
                turn.vacate();
            }
        }
    }

    /// Whether a block that was sealed now could be proved at once.
    pub(crate) fn has_free_prover(&self, context: &Context, followers: &[Seat]) -> bool {
        self.unproved.values().all(|turn| turn.prover.is_some())
            && self.provers(context, followers).any(|seat| self.is_free(seat))
    }

    /// The followers that could lead at once: they have executed the log, and are staying.
    pub(crate) fn heirs(&self, context: &Context, followers: &[Seat]) -> Vec<Seat> {
        self.provers(context, followers).collect()
    }

    /// Whether provers are short of processor time. One alone may just have a bad machine.
    pub(crate) fn are_starved(&self, context: &Context) -> bool {
        let lag = millis(context.settings.limits.prover_lag_ms);
        let is_late = |turn: &&Turn| {
            turn.prover.is_some()
                && turn.submitted_at.is_none()
                && context.now.since(turn.assigned_at) > turn.cost + turn.cost.max(lag)
        };
        self.unproved.values().filter(is_late).count() >= 2
    }

    /// How long after a block of this cost the next may be sealed. Were dear blocks sealed whenever a
    /// prover is free, all would start together, and the block after them wait for a whole proof.
    ///
    /// Slow provers are short of processor time. If blocks `may_grow`, up to half of the proofs are
    /// then saved, unless their fixed cost is too small to matter.
    pub(crate) fn pace(
        &self,
        context: &Context,
        cost: Duration,
        may_grow: bool,
        followers: &[Seat],
    ) -> Duration {
        let provers = self.provers(context, followers).count().max(1) as u32;
        let interval = millis(context.settings.block.interval_ms);
        let usual = interval.max(cost / provers);
        let thrifty = (2 * interval).min(context.settings.proof.of_orders(0));
        if may_grow && self.were_slow == [true; 2] { usual.max(thrifty) } else { usual }
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        prover: &Prover,
        followers: &[Seat],
    ) {
        let anchored = chain.finality().height;
        let provable = chain.unanchored().take(ANCHORS_KEPT as usize);
        for recent in provable.filter(|recent| recent.height() > self.known).collect::<Vec<_>>() {
            self.known = recent.height();
            let turn = Turn {
                prover: None,
                cost: context.settings.proof.of(&recent.block),
                assigned_at: context.now,
                heard_at: (self.known <= self.inherited).then_some(context.now),
                remind_at: None,
                submitted_at: None,
                stranded_at: None,
                failed: [false; SEATS],
            };
            self.unproved.insert(self.known, turn);
        }
        self.unproved.retain(|&height, _| height > anchored && prover.candidate(height).is_none());

        self.replace_failing(context, followers);
        let vacant = |(height, turn): (&Height, &Turn)| turn.heard_at.is_none().then_some(*height);
        for height in self.unproved.iter().filter_map(vacant).collect::<Vec<_>>() {
            self.assign(context, height, followers);
        }
        for (&height, turn) in &mut self.unproved {
            if let (Some(seat), Some(at)) = (turn.prover, turn.remind_at)
                && at <= context.now
            {
                turn.remind_at = Some(context.now + REMINDER);
                context.tell(seat, ToShard::Prove(height));
            }
        }
    }

    fn replace_failing(&mut self, context: &mut Context, followers: &[Seat]) {
        let now = context.now;
        let has_spare = self.provers(context, followers).any(|seat| self.is_free(seat));
        for (rank, turn) in self.unproved.values_mut().enumerate() {
            if turn.heard_at.is_some_and(|heard_at| now.since(heard_at) >= SILENCE) {
                if let Some(seat) = turn.prover {
                    context.counters.count(Counter::ProversSilent);
                    self.shunned_until[seat.index()] = now + SHUNNED;
                }
                turn.vacate();
            }
            // Only the oldest block, and only if a colleague would do better: when all are slow,
            // proving anything twice makes them slower still.
            if let (0, true, Some(seat)) = (rank, has_spare, turn.prover)
                && (turn.stranded_at.is_some_and(|at| now >= at)
                    || now.since(turn.assigned_at) >= 3 * turn.cost.max(self.last_took) + DAWDLING)
            {
                context.counters.count(Counter::ProversSlow);
                if turn.submitted_at.is_some() {
                    self.form.note_stranded(seat);
                }
                turn.failed[seat.index()] = true;
                turn.vacate();
            }
        }
    }

    fn assign(&mut self, context: &mut Context, height: Height, followers: &[Seat]) {
        let Turn { failed, cost, .. } = self.unproved[&height];
        let all_failed = self.provers(context, followers).all(|seat| failed[seat.index()]);
        let may_try = |seat: &Seat| self.is_free(*seat) && (all_failed || !failed[seat.index()]);
        if !self.provers(context, followers).any(|seat| may_try(&seat)) {
            return;
        }
        let is_on_trial =
            |seat| self.form.is_auditioning(seat, |it| self.unproved.contains_key(&it));
        let rank = |&seat: &Seat| (is_on_trial(seat), self.form.rank(seat, context.seat, cost));
        // The leader stands in for a bad machine or two. If nearly all are slow, the cause is the load.
        let outdoes_leader = |seat: &Seat| rank(seat) < rank(&context.seat);
        let has_bad_machines = self.provers(context, followers).filter(outdoes_leader).count() >= 2;
        let stand_in = has_bad_machines.then_some(context.seat);
        let candidates = self.provers(context, followers).chain(stand_in).filter(may_try);
        let Some(seat) = candidates.min_by_key(rank) else { return };
        self.last_chosen = seat;
        self.form.note_turn(context.now, seat);
        self.unproved.entry(height).and_modify(|turn| {
            turn.prover = Some(seat);
            turn.assigned_at = context.now;
            turn.heard_at = Some(context.now);
            turn.remind_at = Some(context.now);
            turn.failed = if all_failed { [false; SEATS] } else { failed };
        });

        let idle: Vec<_> =
            self.provers(context, followers).filter(|&it| self.is_free(it)).collect();
        if let Some(seat) = self.form.start_audition(context.now, idle.into_iter(), (height, cost))
        {
            context.counters.count(Counter::ProversAuditioned);
            context.tell(seat, ToShard::Prove(height));
        }
    }

    /// Those who may prove, next in turn first. The leader is spared while three followers can,
    /// and is chosen then only if they are slow.
    fn provers(&self, context: &Context, followers: &[Seat]) -> impl Iterator<Item = Seat> {
        let newest = self.executed[context.seat.index()];
        let is_fit = move |seat: &Seat| {
            followers.contains(seat)
                && self.executed[seat.index()].0 + MAX_LAG >= newest.0
                && self.shunned_until[seat.index()] <= context.now
        };
        let spared = Seat::ALL.into_iter().filter(is_fit).count() >= MAJORITY;
        let rota = self.last_chosen.others().chain([self.last_chosen]);
        rota.filter(move |seat| if *seat == context.seat { !spared } else { is_fit(seat) })
    }

    fn is_free(&self, seat: Seat) -> bool {
        self.unproved.values().all(|turn| turn.prover != Some(seat) || turn.submitted_at.is_some())
    }
}

impl Turn {
    fn vacate(&mut self) {
        (self.prover, self.heard_at, self.remind_at) = (None, None, None);
        (self.submitted_at, self.stranded_at) = (None, None);
    }
}
