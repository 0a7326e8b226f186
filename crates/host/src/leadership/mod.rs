//! Keeping the lead on the member that serves the committee best.
//!
//! Members measure themselves ([`meter`], [`speed`], [`reach`]) and send each other a [`Report`] with
//! every probe. The [`policy`] ranks those reports, and [`handover`] acts on the ranking. Nothing
//! else transfers the lead.

mod colleagues;
mod handover;
mod meter;
mod policy;
mod probation;
mod reach;
mod speed;
mod verifiers;

use std::{sync::Arc, time::Duration};

use kedge_committee::{Committee, LogIndex, Moment, Rivals};
use kedge_ledger::{NodeId, Roster, SEATS, Seat};
use kedge_service::{Counter, Status};
use kedge_shard::Distances;
use kedge_wire::{
    CommitteeId, Condition, Message, News, Office, Pace, Probe, Readings, Report, Wish,
};

pub(crate) use self::meter::{STALLED_AFTER, SyncTimer};
use self::{
    colleagues::Colleagues,
    handover::{Handover, Holds},
    meter::{Cost, Meter},
    policy::Facts,
    probation::Probation,
    reach::Surveys,
    speed::Speedometer,
};
use crate::{Settings, Vitals, committee_clock::CommitteeClock, effect::Outlet, policy::Terms};

/// The time between rounds of probes: while the log stands still, while it grows, and while the
/// leader is weighing a transfer.
const IDLE_ROUND: Duration = Duration::from_secs(1);
const BUSY_ROUND: Duration = Duration::from_millis(100);
const URGENT_ROUND: Duration = Duration::from_millis(25);
/// A shard's followers with no news probe each other only this often, which is in every third busy round.
const AMONG_FOLLOWERS: Duration = Duration::from_millis(250);
/// A member is idle once it has neither stored nor executed anything for this long.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// A log has hung once one write has taken this long.
const HUNG_AFTER: Duration = Duration::from_millis(1500);
/// How long the operator's request to take the lead, or to give it up, stands.
const REQUEST_LIFE: Duration = Duration::from_secs(5);

/// What a shard's member or a main member knows of its own work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress {
    /// The last block that it has executed.
    pub(crate) executed: u64,
    /// If it cannot serve yet, the block that a colleague must have executed to serve sooner.
    pub(crate) outrun_at: Option<u64>,
    /// Whether the lead could move now, and leave no client with an unknown outcome.
    pub(crate) is_drained: bool,
}

/// What the replica knows of itself.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Health {
    pub(crate) is_serving: bool,
    pub(crate) is_halted: bool,
    pub(crate) is_fetching: bool,
    pub(crate) wants_feeder: bool,
    /// How long the present write to its log has taken.
    pub(crate) writing_for: Duration,
    /// Blocks then stay in its memory, and as leader it would soon refuse every order.
    pub(crate) cannot_archive: bool,
    pub(crate) lacks_history: bool,
}

pub(crate) struct Leadership {
    seat: Seat,
    priority: u8,
    holds: Holds,
    meter: Meter,
    speedometer: Speedometer,
    surveys: Surveys,
    probation: Probation,
    /// Since when it has known no leader, or has not served.
    pub(crate) out_since: Option<Moment>,
    colleagues: Colleagues,
    pub(crate) committee_clock: CommitteeClock,
    /// Its own settings, as its replies tell them.
    readings: Readings,
    terms: Terms,
    is_shard: bool,
    /// What it last told its colleagues.
    report: Report,
    is_spared: bool,
    feeder: Option<Seat>,
    distances: Arc<Distances>,
    is_drained: bool,
    is_expired: bool,
    is_stopping: bool,
    /// What the operator has asked for besides, and when.
    request: Option<(Wish, Moment)>,
    next_round: Moment,
    /// When other followers are next probed.
    next_full_round: Moment,
    /// Until when the leader wants probes more often.
    urgent_until: Moment,
    /// How far it had stored and executed at the last look, and when that last changed.
    activity: ((LogIndex, u64), Moment),
    /// Present while it leads.
    handover: Option<Handover>,
}

impl Leadership {
    pub(crate) fn new(
        (id, seat): (CommitteeId, Seat),
        roster: Arc<Roster>,
        settings: &Settings,
        has_store: bool,
    ) -> Self {
        let mut terms = Terms::new(settings, has_store);
        terms.set_roster(&roster);
        Self {
            seat,
            priority: settings.leadership.priority,
            holds: Holds::new(id, settings),
            meter: Meter::default(),
            speedometer: Speedometer::new(&settings.leadership),
            surveys: Surveys::new(id, roster),
            probation: Probation::default(),
            out_since: None,
            colleagues: Colleagues::default(),
            committee_clock: CommitteeClock::default(),
            readings: Readings {
                time: Default::default(),
                key_window_hours: settings.block.key_window_hours,
                retention_blocks: settings.disk.retention_blocks,
                lacks_history: true,
                has_store,
            },
            terms,
            is_shard: id.is_some(),
            report: Report::default(),
            is_spared: false,
            feeder: None,
            distances: Arc::default(),
            is_drained: false,
            is_expired: false,
            is_stopping: false,
            request: None,
            next_round: Moment::default(),
            next_full_round: Moment::default(),
            urgent_until: Moment::default(),
            activity: Default::default(),
            handover: None,
        }
    }

    pub(crate) fn set_roster(&mut self, roster: Arc<Roster>) {
        self.terms.set_roster(&roster);
        self.surveys.roster = roster;
    }

    /// Whether blocks need a copy outside their committee, once that is known.
    pub(crate) fn needs_copies(&self) -> Option<bool> {
        self.terms.needs_copies(self.committee_clock.readings())
    }

    /// How many hours a key is honoured for, once that is known.
    pub(crate) fn key_window(&self) -> Option<u32> {
        self.terms.key_window(self.committee_clock.readings())
    }

    /// A leader that does not hear this member soon sends it no more entries.
    fn keeps_up_with(&self, leader: Seat) -> bool {
        let Condition { stores_entries, is_halted, .. } = self.report.condition;
        stores_entries && !is_halted && self.meter.is_linked(leader)
    }

    pub(crate) fn handle_message(
        &mut self,
        outlet: &mut Outlet,
        committee: &Committee,
        from: NodeId,
        message: Message,
    ) {
        let now = outlet.now.moment;
        match (outlet.node.seat_of(from), message) {
            (Some(seat), Message::Probe(Probe::Request { sent_at_us, news })) => {
                let readings = Readings { time: outlet.now.wall, ..self.readings };
                outlet.tell(seat, Probe::Readings { sent_at_us, readings });
                self.handle_news(now, seat, *news);
            }
            (Some(seat), Message::Probe(Probe::Reply { sent_at_us })) => {
                self.handle_reply(now, seat, sent_at_us, None);
            }
            (Some(seat), Message::Probe(Probe::Readings { sent_at_us, readings })) => {
                self.handle_reply(now, seat, sent_at_us, Some(readings));
            }
            (_, Message::Reach(it)) => {
                let office = match committee.leader() {
                    Some(leader) if leader == self.seat => Office::Leader,
                    Some(leader) if self.keeps_up_with(leader) => Office::Follower,
                    _ => Office::Stray,
                };
                // A drained main member goes on verifying.
                let is_spared = self.is_spared && self.report.condition.lags;
                self.surveys.handle_message(outlet, (office, is_spared), from, it);
            }
            _ => outlet.counters.count(Counter::MessagesOutOfRole),
        }
    }

    pub(crate) fn handle_vitals(&mut self, now: Moment, vitals: Vitals) {
        self.is_expired = vitals.is_expired;
        self.meter.note_vitals(now, vitals);
    }

    pub(crate) fn handle_synced(&mut self, now: Moment, took: Duration) {
        self.meter.note_sync(now, took);
    }

    /// The leader may not be hearing `node`, or its colleagues.
    pub(crate) fn doubt(&mut self, node: NodeId) {
        self.surveys.doubt(node);
    }

    /// An answer is arriving from `node`. Pongs wait behind it, and another leader would only ask again.
    pub(crate) fn hear(&mut self, node: NodeId) {
        self.surveys.hear(node);
    }

    /// The operator wants any other member to lead.
    pub(crate) fn resign(&mut self, now: Moment) {
        self.request = Some((Wish::Resigning, now));
    }

    /// The operator wants this member to lead. Once it does, no priority takes the lead away.
    pub(crate) fn claim(&mut self, now: Moment) {
        self.request = Some((Wish::Claiming, now));
    }

    pub(crate) fn set_drained(&mut self, is_drained: bool) {
        (self.is_drained, self.request) = (is_drained, None);
    }

    pub(crate) fn wind_down(&mut self) {
        self.is_stopping = true;
    }

    /// Whether the role should finish what it has proposed, and propose no more.
    pub(crate) fn is_yielding(&self) -> bool {
        self.handover.as_ref().is_some_and(Handover::is_under_way)
    }

    /// Whether colleagues should do the proving.
    pub(crate) fn is_spared(&self) -> bool {
        self.is_spared
    }

    /// Whether its network or processor has lately been much slower than its colleagues'.
    pub(crate) fn lags(&self) -> bool {
        self.report.condition.lags
    }

    /// The member by way of which a colleague would like its entries.
    pub(crate) fn feeder_of(&self, now: Moment, seat: Seat) -> Option<Seat> {
        self.colleagues.report(now, seat)?.condition.feeder
    }

    /// Whether two colleagues would go on answering for keys, which is what a lookup needs.
    pub(crate) fn is_spare_for_keys(&self, now: Moment) -> bool {
        let answers = |&seat: &Seat| {
            self.meter.is_linked(seat)
                && self.colleagues.report(now, seat).is_some_and(|it| !it.condition.is_stopping)
                && !self.committee_clock.lacks_history(seat)
        };
        self.seat.others().filter(answers).count() >= 2
    }

    /// Whether the link to a colleague is a wide one.
    pub(crate) fn is_far(&self, seat: Seat) -> bool {
        self.distances.colleagues[seat.index()] >= policy::WIDE.0
    }

    /// Its round trips are as of the last round of pings.
    pub(crate) fn distances(&self) -> &Arc<Distances> {
        &self.distances
    }

    /// Tells whether [`is_yielding`](Self::is_yielding) or [`is_spared`](Self::is_spared) has changed.
    pub(crate) fn advance(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        writer: &mut impl SyncTimer,
        (health, progress): (Health, Progress),
    ) -> bool {
        let (now, was_yielding, was_spared) =
            (outlet.now.moment, self.is_yielding(), self.is_spared);
        self.meter.note_stall(now, std::mem::take(&mut outlet.overslept));
        for node in std::mem::take(&mut outlet.leaving) {
            Arc::make_mut(&mut self.distances).outflow.handle_leaving(now, node);
        }
        let is_out = committee.leader().is_none() || !health.is_serving;
        self.out_since = is_out.then(|| self.out_since.unwrap_or(now));
        self.follow_role(now, committee);
        if self.surveys.advance(outlet, committee) {
            self.note_distances(now, committee);
        }
        self.update_report(now, committee, health, progress);
        self.readings.lacks_history = health.lacks_history;
        let is_round = now >= self.next_round;
        if is_round {
            self.measure(now, committee, writer, health);
        }
        if self.colleagues.take_news() || is_round || was_yielding {
            self.consult_policy(now, committee);
        }
        if is_round {
            self.send_probes(outlet, committee.leader());
        }
        if let Some(handover) = &mut self.handover {
            handover.advance(outlet, committee, &self.holds, progress.is_drained);
        }
        self.is_yielding() != was_yielding || self.is_spared != was_spared
    }

    pub(crate) fn deadline(&self) -> Moment {
        self.next_round.min(self.surveys.deadline())
    }

    pub(crate) fn report(&self, status: &mut Status) {
        status.drained = self.is_drained;
        self.terms.report(self.is_shard, status);
    }

    /// How many blocks this member keeps for certain, once it has `pruned` so many.
    pub(crate) fn assured_blocks(&self, pruned: u64) -> u64 {
        let kept = self.report.executed.saturating_sub(pruned);
        match self.readings.retention_blocks {
            0 => kept,
            retention => retention.min(kept),
        }
    }

    fn handle_news(&mut self, now: Moment, seat: Seat, news: News) {
        self.speedometer.handle_report(now, seat, &news.report);
        self.colleagues.hear(now, seat, news.report, &news.relayed);
        self.surveys.join(news.doubts);
        if news.is_urgent {
            self.urgent_until = now + BUSY_ROUND;
            self.next_round = self.next_round.min(now + URGENT_ROUND);
        }
    }

    fn follow_role(&mut self, now: Moment, committee: &Committee) {
        let leads = committee.committed_as_leader().is_some();
        if leads != self.handover.is_some() {
            let ended = std::mem::replace(&mut self.handover, leads.then(Handover::default));
            if ended.is_some_and(|it| it.is_for_fault()) {
                self.probation.begin(now, committee.headroom());
                self.meter.forget_stalls();
            }
            (self.next_round, self.next_full_round) = (now, now);
        }
        self.request = match self.request {
            Some((Wish::Claiming | Wish::Named, at)) if leads => Some((Wish::Named, at)),
            Some((Wish::Named | Wish::Resigning, _)) if !leads => None,
            request => request.filter(|(_, at)| now.since(*at) < REQUEST_LIFE),
        };
    }

    /// Brings the next round forward if colleagues should hear of a change.
    fn update_report(
        &mut self,
        now: Moment,
        committee: &Committee,
        health: Health,
        Progress { executed, outrun_at, .. }: Progress,
    ) {
        let condition = Condition {
            is_stopping: self.is_stopping,
            is_halted: health.is_halted,
            stores_entries: committee.is_seated()
                && !health.is_fetching
                && health.writing_for < HUNG_AFTER,
            lags: self.speedometer.lags(now),
            headroom: self.probation.headroom(now, committee.headroom()),
            unheard: self.surveys.unheard(),
            feeder: self.feeder.filter(|_| health.wants_feeder),
            wish: match self.request {
                Some((Wish::Resigning, _)) => Wish::Resigning,
                _ if self.is_drained || self.is_expired || health.cannot_archive => Wish::Drained,
                request => request.map_or(Wish::Willing, |(wish, _)| wish),
            },
            priority: self.priority,
            is_on_probation: self.probation.is_on(now),
        };
        let link = |seat| {
            let it = &self.colleagues.report(now, seat)?.condition;
            (it.stores_entries && self.meter.is_linked(seat)).then_some(it.headroom)
        };
        let links = Seat::ALL.map(link);
        if (condition, links) != (self.report.condition, self.report.links) {
            (self.next_round, self.next_full_round) = (now, now);
        }
        if (committee.last(), executed) != self.activity.0 {
            self.activity = ((committee.last(), executed), now);
            self.next_round = self.next_round.min(now + BUSY_ROUND);
        }
        self.report = Report { condition, links, executed, outrun_at, ..self.report };
    }

    fn measure(
        &mut self,
        now: Moment,
        committee: &Committee,
        writer: &mut impl SyncTimer,
        health: Health,
    ) {
        self.meter.note_disk_wait(now, writer.take_sync_time(now));
        let (costs, leads) = (self.colleagues.costs(now), committee.leading().is_some());
        let pace = self.speedometer.judge(now, &self.meter, costs, leads);
        let cost = self.meter.cost(now);
        if leads {
            tracing::debug!(own = ?cost, followers = ?costs, "the cost of leading");
        }
        if !committee.is_short_of_disk() {
            writer.probe(now, pace != Pace::Usual);
        }
        let could_serve = committee.is_ready() && !committee.is_behind() && health.is_serving;
        let cost = cost.filter(|_| could_serve || pace != Pace::Usual).map(Cost::total);
        let micros = |it: Duration| it.as_micros().try_into().unwrap_or(u32::MAX);
        let main_round_trip_us = micros(self.surveys.verifiers.main_round_trip());
        self.report = Report { cost_us: cost.map(micros), main_round_trip_us, pace, ..self.report };
    }

    fn note_distances(&mut self, now: Moment, committee: &mut Committee) {
        let to_main = |it: Report| Duration::from_micros(it.main_round_trip_us.into());
        self.distances = Arc::new(Distances {
            colleagues: Seat::ALL.map(|seat| self.meter.distance(seat)),
            to_main_leader: self.reports(now).map(|it| it.map(to_main).unwrap_or_default()),
            verifiers: self.surveys.verifiers.links(),
            main_leader: self.surveys.verifiers.main_leader,
            outflow: self.distances.outflow.clone(),
        });
        let (reports, distances) = (self.reports(now), self.distances.colleagues);
        self.feeder =
            committee.leader().and_then(|it| policy::feeder(self.seat, it, &distances, &reports));
        let witness = |leader| policy::witness(self.seat, leader, &distances, &reports);
        committee.set_witness(committee.leader().and_then(witness));
        let priorities = reports.map(|it| it.as_ref().map(policy::campaign_priority));
        committee.set_rivals(Rivals { priorities, round_trip: self.distances.to_furthest() });
    }

    fn reports(&self, now: Moment) -> [Option<Report>; SEATS] {
        let mut reports = self.colleagues.all(now);
        reports[self.seat.index()] = Some(self.report);
        reports
    }

    fn consult_policy(&mut self, now: Moment, committee: &Committee) {
        let reports = self.reports(now);
        self.is_spared = policy::spares(self.seat, &reports)
            || (!self.is_shard && policy::is_outdone(self.seat, &reports));
        let Some(handover) = &mut self.handover else { return };
        let bars = self.speedometer.bars;
        let mut facts = Facts { leader: self.seat, reports, in_step: [false; SEATS], bars };
        committee.followers_in_step(now).for_each(|seat| facts.in_step[seat.index()] = true);
        handover.want(now, facts.next_move());
    }

    fn handle_reply(
        &mut self,
        now: Moment,
        seat: Seat,
        sent_at_us: u64,
        readings: Option<Readings>,
    ) {
        let sent_at = Moment(Duration::from_micros(sent_at_us));
        self.meter.note_reply(now, seat, sent_at);
        readings.into_iter().for_each(|it| self.committee_clock.hear(now, seat, sent_at, it));
    }

    fn send_probes(&mut self, outlet: &mut Outlet, leader: Option<Seat>) {
        let now = outlet.now.moment;
        let reason = self.handover.as_ref().and_then(Handover::reason);
        // Losses are rare, so it takes many probes to judge the leader, or a follower that outranks it.
        let has_losses = self.meter.cost(now).is_some_and(|cost| !cost.loss.is_zero());
        let is_urgent = reason.is_some()
            || self.report.pace != Pace::Usual
            || (has_losses && self.handover.is_some());
        let round = if is_urgent || has_losses || now < self.urgent_until {
            URGENT_ROUND
        } else if now.since(self.activity.1) < IDLE_AFTER || self.meter.doubts_a_link() {
            BUSY_ROUND
        } else {
            IDLE_ROUND
        };
        self.next_round = now + round;

        let is_wide = self.handover.as_ref().is_some_and(|it| it.needs_wide_survey(now));
        self.surveys.set_wide(outlet, is_wide);
        let doubts = self.surveys.doubts();
        let is_routine = round == BUSY_ROUND && doubts.is_empty() && !self.meter.doubts_a_link();
        let is_brief = self.is_shard && is_routine && now < self.next_full_round;
        let only = leader.filter(|it| is_brief && *it != self.seat);
        if only.is_none() {
            self.next_full_round = now + AMONG_FOLLOWERS;
        }
        for seat in self.seat.others().filter(|seat| only.is_none_or(|it| it == *seat)) {
            self.meter.note_probe(now, seat);
            let relayed = self.colleagues.unheard_by(now, seat);
            let news = News { report: self.report, relayed, doubts: doubts.clone(), is_urgent };
            let sent_at_us = now.0.as_micros() as u64;
            outlet.tell(seat, Probe::Request { sent_at_us, news: Box::new(news) });
        }
    }
}
