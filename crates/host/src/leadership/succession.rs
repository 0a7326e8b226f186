//! Keeping the lead on a member that is fast, and that the operator wants it on.
//!
//! Members probe each other, and each probe reports its sender's [cost](super::meter) and rank. The
//! leader transfers its leadership for one of three reasons:
//!
//! 1. **It is slow.** Its lowest cost over a while is far above the highest of most followers. Nothing
//!    is compared with a fixed limit, so the lead stays put when all are slow, or far apart.
//! 2. **The operator says so,** by draining it or by naming a successor.
//! 3. **A follower has a higher priority,** and has been fast for some seconds.
//!
//! The bar for a successor is stricter than the bar for a leader, so the reasons never undo each other.

use std::time::Duration;

use kedge_committee::{Committee, LogIndex, Moment, Term};
use kedge_ledger::{MAJORITY, SEATS, Seat};
use kedge_service::Counter;
use kedge_wire::{Probe, Rank, Report};

use super::{
    ailment::{Ailment, Pace},
    meter::{Cost, Meter, STALLED_AFTER, SyncTimer},
};
use crate::{LeadershipSettings, Vitals, effect::Outlet};

/// The time between rounds of probes: while the log stands still, while it grows, and while the
/// leader is weighing a transfer.
const IDLE_ROUND: Duration = Duration::from_secs(1);
const BUSY_ROUND: Duration = Duration::from_millis(100);
const DOUBTFUL_ROUND: Duration = Duration::from_millis(25);
/// A committee is idle once its log has not grown for this long.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// A colleague that has not reported for this long is left out of comparisons.
const REPORT_LIFE: Duration = Duration::from_millis(2500);
/// How long a leader waits for its last orders to be acknowledged before it transfers regardless.
/// With only two followers they wait for its own disk, which may have stalled for good.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// A transfer that fails has held up the log, so the next one waits this long.
const RETRY: Duration = Duration::from_secs(3);
/// A new leader that has been fast for this long has shown that its predecessor's trouble was not
/// the load.
const PRECEDENT_LIFE: Duration = Duration::from_secs(3);
/// Some faults show only in a leader. So a member that had to give up the lead waives its priority
/// for this long, and twice as long each further time.
const FIRST_BACKOFF: Duration = Duration::from_secs(60);
const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
/// How long a member that the operator has named goes on asking for the lead.
const CLAIM_LIFE: Duration = Duration::from_secs(5);
/// How much further away than its followers a leader may be, besides the margin.
const MAX_DETOUR: Duration = Duration::from_millis(40);

pub(super) struct Succession {
    seat: Seat,
    settings: LeadershipSettings,
    meter: Meter,
    ailment: Ailment,
    reports: [Option<(Moment, Report)>; SEATS],
    next_round: Moment,
    /// Until when the leader wants probes more often.
    doubt_until: Moment,
    /// Where the log ended at the last round, and when it last grew.
    log_end: (LogIndex, Moment),
    is_drained: bool,
    is_expired: bool,
    is_stopping: bool,
    claim: Option<Claim>,
    /// Until when this member waives its priority, and for how long it last did.
    backoff: (Moment, Duration),
    precedent: Option<Precedent>,
    lead: Option<Lead>,
}

/// The operator has named this member as the leader.
#[derive(Clone, Copy)]
enum Claim {
    PendingUntil(Moment),
    Granted,
}

/// The last leader that found itself slow. If it recovers as a follower, and its successor is as
/// slow as it was, then the work of leading is to blame, and another transfer would not help.
#[derive(Clone, Copy)]
struct Precedent {
    seat: Seat,
    cost: Duration,
    confirmed_at: Moment,
}

/// What a member keeps while it leads.
struct Lead {
    term: Term,
    suspicion: Option<Suspicion>,
    /// Since when each follower has been fast enough to be given the lead.
    fast_since: [Option<Moment>; SEATS],
    transfer: Option<Transfer>,
    resting_until: Moment,
}

/// A stretch of time throughout which the leader has been slow.
#[derive(Clone, Copy)]
struct Suspicion {
    since: Moment,
    own_lowest: Duration,
    own_lowest_without_disk: Duration,
    highest: Costs,
}

/// Each colleague's cost, if it has reported. One that could not lead now has the highest possible.
type Costs = [Option<Duration>; SEATS];

struct Transfer {
    heirs: Vec<Seat>,
    decided_at: Moment,
    has_begun: bool,
}

impl Succession {
    pub(super) fn new(seat: Seat, settings: LeadershipSettings) -> Self {
        Self {
            seat,
            settings,
            meter: Meter::default(),
            ailment: Ailment::default(),
            reports: [None; SEATS],
            next_round: Moment::default(),
            doubt_until: Moment::default(),
            log_end: Default::default(),
            is_drained: false,
            is_expired: false,
            is_stopping: false,
            claim: None,
            backoff: Default::default(),
            precedent: None,
            lead: None,
        }
    }

    pub(super) fn handle_probe(&mut self, outlet: &mut Outlet, seat: Seat, probe: Probe) {
        let now = outlet.now.moment;
        match probe {
            Probe::Reply { sent_at_us } => {
                self.meter.note_reply(now, seat, Moment(Duration::from_micros(sent_at_us)));
            }
            Probe::Request { sent_at_us, report } => {
                outlet.tell(seat, Probe::Reply { sent_at_us });
                let before = self.reports[seat.index()].replace((now, report));
                if report.is_slow_leader {
                    self.precedent =
                        Some(Precedent { seat, cost: cost_in(report), confirmed_at: now });
                }
                if report.is_in_doubt {
                    self.doubt_until = now + BUSY_ROUND;
                    self.next_round = self.next_round.min(now + DOUBTFUL_ROUND);
                }
                if before.is_some_and(|(_, before)| before.rank != report.rank) {
                    self.next_round = now;
                }
            }
        }
    }

    pub(super) fn handle_vitals(&mut self, now: Moment, vitals: Vitals) {
        self.is_expired = vitals.is_expired;
        self.meter.note_vitals(now, vitals);
    }

    pub(super) fn handle_synced(&mut self, now: Moment, took: Duration) {
        self.meter.note_sync(now, took);
    }

    pub(super) fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Whether a colleague says that it is drained, expired or stopping.
    pub(super) fn is_unwilling(&self, now: Moment, seat: Seat) -> bool {
        self.report(now, seat).is_some_and(|it| it.rank == Rank::Unwilling)
    }

    pub(super) fn is_ailing(&self, now: Moment) -> bool {
        self.ailment.is_on(now)
    }

    /// Whether colleagues should do the proving. An expired member could reach no verifier.
    pub(super) fn wants_no_work(&self, now: Moment) -> bool {
        self.is_drained || self.is_expired || self.is_ailing(now)
    }

    pub(super) fn set_drained(&mut self, now: Moment, is_drained: bool) {
        (self.is_drained, self.claim, self.next_round) = (is_drained, None, now);
    }

    /// Asks the leader for the lead. Once this member has it, no priority takes it away.
    pub(super) fn claim(&mut self, now: Moment) {
        (self.claim, self.next_round) = (Some(Claim::PendingUntil(now + CLAIM_LIFE)), now);
    }

    pub(super) fn wind_down(&mut self, now: Moment) {
        if !std::mem::replace(&mut self.is_stopping, true) {
            self.next_round = now;
        }
    }

    /// Keeps this member's priority from bringing back a lead that it has had to give up.
    pub(super) fn back_off(&mut self, now: Moment) {
        let (until, last) = self.backoff;
        let is_forgiven = now.since(until) > LONGEST_BACKOFF;
        let length = if is_forgiven { Duration::ZERO } else { 2 * last };
        let length = length.clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
        self.backoff = (now + length, length);
    }

    pub(super) fn has_transfer(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.transfer.is_some())
    }

    /// The followers to choose from, if the lead is to be transferred as soon as the role is ready.
    pub(super) fn heirs(&self, now: Moment, committee: &Committee) -> Option<Vec<Seat>> {
        if self.is_stopping {
            return Some(self.favourites(now, committee));
        }
        let transfer = self.lead.as_ref()?.transfer.as_ref()?;
        let is_able = |heir: &Seat| committee.followers_with_room(now).any(|it| it == *heir);
        let heirs: Vec<_> = transfer.heirs.iter().copied().filter(is_able).collect();
        let has_failed = transfer.has_begun && !committee.is_handing_over();
        (!has_failed && !heirs.is_empty()).then_some(heirs)
    }

    /// The best successors, for a transfer that must be made even if there are none.
    pub(super) fn favourites(&self, now: Moment, committee: &Committee) -> Vec<Seat> {
        let costs = self.costs(now);
        let is_fast = |seat: Seat| self.is_fast(costs[seat.index()], typical(&costs));
        self.best_ranked(now, committee, |seat, _| is_fast(seat))
    }

    pub(super) fn deadline(&self) -> Moment {
        self.next_round
    }

    /// A member that `could_lead` would serve at once if it were elected.
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        writer: &mut impl SyncTimer,
        could_lead: bool,
    ) {
        let now = outlet.now.moment;
        self.follow_role(now, committee);
        self.follow_transfer(now, committee);
        if committee.last() != self.log_end.0 {
            self.log_end = (committee.last(), now);
            self.next_round = self.next_round.min(now + BUSY_ROUND);
        }
        if now < self.next_round {
            return;
        }
        self.meter.note_disk_wait(now, writer.take_sync_time(now));
        let cost = self.meter.cost(now);
        if let Some((mut lead, cost)) = cost.and_then(|cost| Some((self.lead.take()?, cost))) {
            self.review(outlet, committee, &mut lead, cost);
            self.lead = Some(lead);
        }

        self.ailment.note_round(now, cost.map_or(Pace::Needed, |cost| self.pace(now, cost)));

        let is_slow_leader = self.lead.as_ref().is_some_and(|lead| lead.suspicion.is_some());
        let is_in_doubt = self.is_in_doubt(now, committee, cost);
        let has_losses = cost.is_some_and(|cost| !cost.loss.is_zero());
        let round = if is_in_doubt || has_losses || now < self.doubt_until {
            DOUBTFUL_ROUND
        } else if now.since(self.log_end.1) < IDLE_AFTER {
            BUSY_ROUND
        } else {
            IDLE_ROUND
        };
        self.next_round = now + round;
        if !committee.is_short_of_disk() {
            writer.probe(now, is_slow_leader);
        }

        let cost = cost.filter(|_| could_lead || is_slow_leader).map(Cost::total);
        let cost_us = cost.map(|cost| cost.as_micros().try_into().unwrap_or(u32::MAX));
        let is_backing_off = now < self.backoff.0 || self.lacks_voters(now);
        let rank = match self.rank() {
            Rank::Priority(_) if is_backing_off => Rank::BackingOff,
            rank => rank,
        };
        let report = Report { cost_us, rank, is_slow_leader, is_in_doubt };
        for seat in self.seat.others() {
            self.meter.note_probe(now, seat);
            outlet.tell(seat, Probe::Request { sent_at_us: now.0.as_micros() as u64, report });
        }
    }

    /// Whether it would need the vote of a colleague whose disk has hung, and so would not be elected.
    fn lacks_voters(&self, now: Moment) -> bool {
        let heard = || self.costs(now).into_iter().flatten();
        let hung = heard().filter(|cost| (STALLED_AFTER..Duration::MAX).contains(cost)).count();
        hung > 0 && heard().count() - hung + 1 < MAJORITY
    }

    /// Losses are rare, so it takes many probes to judge the leader, or a follower that outranks it.
    fn is_in_doubt(&self, now: Moment, committee: &Committee, cost: Option<Cost>) -> bool {
        let Some(lead) = &self.lead else { return false };
        let is_rival =
            |seat: Seat, rank| rank > self.rank() && lead.fast_since[seat.index()].is_some();
        lead.suspicion.is_some()
            || cost.is_some_and(|cost| !cost.loss.is_zero())
            || !self.best_ranked(now, committee, is_rival).is_empty()
    }

    /// A slow disk does not count, since proofs do not wait for it.
    fn pace(&self, now: Moment, cost: Cost) -> Pace {
        let own = if self.meter.is_saturated() { cost.without_queueing() } else { cost };
        let (own, costs) = (own.without_disk(), self.costs(now));
        let other = typical(&costs);
        if costs.iter().flatten().count() < SEATS - 1 || Some(cost.total()) <= other {
            Pace::Needed
        } else if self.is_slow(own, other) || self.is_far(own, other) {
            Pace::MuchSlower
        } else {
            Pace::Slower
        }
    }

    fn rank(&self) -> Rank {
        match self.claim {
            _ if self.is_drained || self.is_expired || self.is_stopping => Rank::Unwilling,
            Some(Claim::PendingUntil(_)) => Rank::Claiming,
            Some(Claim::Granted) => Rank::Named,
            None => Rank::Priority(self.settings.priority),
        }
    }

    fn follow_role(&mut self, now: Moment, committee: &Committee) {
        let term = committee.leading();
        if self.lead.as_ref().map(|lead| lead.term) != term {
            self.lead = term.map(|term| Lead {
                term,
                suspicion: None,
                fast_since: [None; SEATS],
                transfer: None,
                resting_until: now,
            });
        }
        self.claim = match self.claim {
            Some(_) if term.is_some() => Some(Claim::Granted),
            Some(Claim::PendingUntil(until)) if now < until => self.claim,
            _ => None,
        };
    }

    /// Gives up a transfer that has failed, and forces one that the role has not got round to.
    fn follow_transfer(&mut self, now: Moment, committee: &mut Committee) {
        let Some(lead) = &mut self.lead else { return };
        let Some(transfer) = &mut lead.transfer else { return };
        if committee.is_handing_over() {
            transfer.has_begun = true;
            return;
        }
        transfer.heirs.retain(|heir| committee.followers_with_room(now).any(|it| it == *heir));
        if transfer.has_begun || transfer.heirs.is_empty() {
            (lead.transfer, lead.resting_until) = (None, now + RETRY);
        } else if now.since(transfer.decided_at) >= DRAIN_TIMEOUT {
            committee.hand_over_among(now, &transfer.heirs);
            transfer.has_begun = true;
        }
    }

    /// Takes in a round's measurements, and decides on a transfer if there is a reason for one.
    fn review(&mut self, outlet: &mut Outlet, committee: &Committee, lead: &mut Lead, cost: Cost) {
        let now = outlet.now.moment;
        let costs = self.costs(now);
        tracing::debug!(own = ?cost, followers = ?costs, "the cost of leading");
        // An overloaded leader's probes queue behind its work, as any successor's would.
        let own = if self.meter.is_saturated() { cost.without_queueing() } else { cost };
        lead.suspicion = self.suspect(now, lead.suspicion, own, costs);
        self.precedent.take_if(|it| now.since(it.confirmed_at) > PRECEDENT_LIFE);
        if let Some(precedent) = self.precedent.as_mut().filter(|_| lead.suspicion.is_some()) {
            precedent.confirmed_at = now;
        }
        let yardstick = typical(&costs).map(|typical| typical.min(cost.total()));
        for (since, cost) in lead.fast_since.iter_mut().zip(costs) {
            *since = self.is_fast(cost, yardstick).then(|| since.unwrap_or(now));
        }
        if lead.transfer.is_some() || committee.is_handing_over() || now < lead.resting_until {
            return;
        }

        let for_speed = lead.suspicion.map(|it| self.faster_heirs(now, committee, &it));
        let (heirs, counter) = match for_speed.filter(|heirs| !heirs.is_empty()) {
            Some(heirs) => {
                self.back_off(now);
                (heirs, Counter::LeadsPassedForSpeed)
            }
            None => (self.preferred_heirs(now, committee, lead), Counter::LeadsPassedForPlacement),
        };
        if !heirs.is_empty() && !self.is_stopping {
            outlet.counters.count(counter);
            tracing::info!(
                reason = %counter, ?heirs, own = ?cost, followers = ?costs, "transferring leadership"
            );
            lead.transfer = Some(Transfer { heirs, decided_at: now, has_begun: false });
        }
    }

    /// Extends a suspicion by this round, or else begins a new one, if the figures bear it out.
    fn suspect(
        &self,
        now: Moment,
        earlier: Option<Suspicion>,
        own: Cost,
        costs: Costs,
    ) -> Option<Suspicion> {
        let (own, without_disk) = (own.total(), own.without_disk());
        let extended = earlier.map(|it| Suspicion {
            since: it.since,
            own_lowest: it.own_lowest.min(own),
            own_lowest_without_disk: it.own_lowest_without_disk.min(without_disk),
            highest: Seat::ALL.map(|seat| it.highest[seat.index()].max(costs[seat.index()])),
        });
        let fresh = Suspicion {
            since: now,
            own_lowest: own,
            own_lowest_without_disk: without_disk,
            highest: costs,
        };
        let holds = |it: &Suspicion| {
            let other = typical(&it.highest);
            self.is_slow(it.own_lowest, other) || self.is_far(it.own_lowest_without_disk, other)
        };
        extended.into_iter().chain([fresh]).find(holds)
    }

    fn faster_heirs(&self, now: Moment, committee: &Committee, suspicion: &Suspicion) -> Vec<Seat> {
        let Suspicion { since, own_lowest, own_lowest_without_disk, highest } = *suspicion;
        let latest = self.meter.latest_cost(now).map_or(Duration::MAX, Cost::without_disk);
        let own_lowest_without_disk = own_lowest_without_disk.min(latest);
        let sustained = own_lowest_without_disk.saturating_add(self.meter.sustained_sync(now));
        let own_lowest = own_lowest.min(sustained);
        let costs = self.costs(now);
        let is_the_load = self.precedent.is_some_and(|it| {
            self.is_slow(it.cost, costs[it.seat.index()])
                && !self.is_slow(own_lowest, Some(it.cost))
        });
        if is_the_load || now.since(since) < Duration::from_millis(self.settings.slow_for_ms.into())
        {
            return Vec::new();
        }
        self.best_ranked(now, committee, |seat, _| {
            let cost = highest[seat.index()];
            (self.is_slow(own_lowest, cost) || self.is_far(own_lowest_without_disk, cost))
                && self.is_fast(cost, typical(&highest))
        })
    }

    fn preferred_heirs(&self, now: Moment, committee: &Committee, lead: &Lead) -> Vec<Seat> {
        let own = self.rank();
        if own == Rank::Unwilling {
            return self.favourites(now, committee);
        }
        let wait = Duration::from_millis(self.settings.return_after_ms.into());
        self.best_ranked(now, committee, |seat, rank| {
            let is_proven = |since| rank == Rank::Claiming || now.since(since) >= wait;
            rank > own && lead.fast_since[seat.index()].is_some_and(is_proven)
        })
    }

    /// Of the willing followers that are in step, have room and qualify, those of the highest rank.
    fn best_ranked(
        &self,
        now: Moment,
        committee: &Committee,
        qualifies: impl Fn(Seat, Rank) -> bool,
    ) -> Vec<Seat> {
        let ranked = |seat| Some((seat, self.report(now, seat)?.rank));
        let candidates = committee.followers_with_room(now).filter_map(ranked);
        let candidates: Vec<_> = candidates
            .filter(|&(seat, rank)| rank != Rank::Unwilling && qualifies(seat, rank))
            .collect();
        let best = candidates.iter().map(|&(_, rank)| rank).max();
        candidates.into_iter().filter(|&(_, rank)| Some(rank) == best).map(|it| it.0).collect()
    }

    fn report(&self, now: Moment, seat: Seat) -> Option<Report> {
        let (at, report) = self.reports[seat.index()]?;
        (now.since(at) <= REPORT_LIFE).then_some(report)
    }

    fn costs(&self, now: Moment) -> Costs {
        Seat::ALL.map(|seat| self.report(now, seat).map(cost_in))
    }

    fn is_slow(&self, cost: Duration, other: Option<Duration>) -> bool {
        other.is_some_and(|other| cost > self.bar(other, self.margin()))
    }

    /// Where zones are far apart, the factor would hide a long delay. Disks are too uneven for this rule.
    fn is_far(&self, without_disk: Duration, other: Option<Duration>) -> bool {
        other.is_some_and(|other| without_disk.saturating_sub(other) > MAX_DETOUR + self.margin())
    }

    /// Half of the margin keeps a successor clear of being found slow.
    fn is_fast(&self, cost: Option<Duration>, other: Option<Duration>) -> bool {
        let is_under = |(cost, other)| cost < self.bar(other, self.margin() / 2);
        cost.zip(other).is_some_and(is_under)
    }

    fn bar(&self, cost: Duration, margin: Duration) -> Duration {
        cost.saturating_mul(self.settings.slow_factor.get().into()).saturating_add(margin)
    }

    fn margin(&self) -> Duration {
        Duration::from_millis(self.settings.slow_margin_ms.into())
    }
}

fn cost_in(report: Report) -> Duration {
    report.cost_us.map_or(Duration::MAX, |cost| Duration::from_micros(cost.into()))
}

/// The cost that more than half of the followers match or beat.
fn typical(costs: &Costs) -> Option<Duration> {
    let mut costs: Vec<_> = costs.iter().flatten().copied().collect();
    costs.sort();
    costs.get(costs.len() / 2).copied()
}
