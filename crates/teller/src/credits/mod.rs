//! Telling what has become of receipts from each channel's range of credits, which names none of them.
//!
//! The teller keeps a [`Table`] of ranges for each member that it asks, and asks only for what has changed.
//!
//! | Answer | Takes |
//! |---|---|
//! | Credited, in a read | Two members' tables |
//! | In flight | Two members' tables, each read linearizably after the call began |
//! | Credited, to a call that has waited for it | Two members' tables, or the leader's, since followers execute late |
//!
//! Whatever the tables leave open is asked about by its ticket: an exception, an old receipt, and any
//! at a shard whose members fail, differ or are slow. The caller sees to it that a ticket's block is final.

mod table;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    time::Duration,
};

use kedge_ledger::{SEATS, Seat, Sequence, ShardId, Ticket};
use kedge_service::{Arrival, Bulk, BulkReply, CreditReport, Reply, Request};

use self::table::Table;
use crate::{
    CallId, Event, Part, Question, Response, Stage, Teller, Time,
    inquiry::{Entry, Topic},
    teller::Purpose,
};

/// How long a check waits for the tables before it asks about its ticket.
const PATIENCE: Duration = Duration::from_millis(150);
/// A shard's tables are kept up for this long after the last check that needed them.
const IN_USE: Duration = Duration::from_secs(1);
/// How often they are read while checks find only credits, which stay true.
const CALM_GAP: Duration = Duration::from_millis(50);

/// The most reads of one shard's tables that are unanswered. Beyond that, checks run out of patience.
const MAX_OPEN_READS: usize = 64;

/// What is known of the receipts that go to one shard, and who waits to know more.
#[derive(Default)]
pub(crate) struct Credits {
    tables: [Table; SEATS],
    /// The checks that the tables have left open so far, oldest first, and until when each waits.
    checks: VecDeque<(Time, Entry, Ticket)>,
    newest_check: Option<CallId>,
    /// When the tables were last asked for, and the newest call at that time.
    last_read: Option<(Time, CallId)>,
    /// The newest call at the time of each read that is unanswered.
    open_reads: Vec<CallId>,
    /// Until when checks are expected, and until when some that the tables do not show as credited.
    used_until: Time,
    busy_until: Time,

    /// The table that a leader has told in answer to watches, and its seat.
    leader_table: (Option<Seat>, Table),
    /// The legs that wait for their credits, by source, and the earliest receipt first.
    awaited: BTreeMap<ShardId, BinaryHeap<Reverse<(Sequence, Entry)>>>,
    is_watched: bool,
}

/// A question about ranges.
pub(crate) enum Asking {
    /// For changes since a version, on behalf of the calls up to this one.
    Read(u64, CallId),
    Watch(u64),
}

impl Teller {
    /// Finds out what has become of a leg's receipt, at some time since its call began.
    pub(crate) fn check_arrival(&mut self, entry: Entry, ticket: Ticket) {
        let (now, patience) = (self.now, PATIENCE + 2 * self.own_gap());
        let credits = &mut self.shard(ticket.destination).credits;
        let arrival = credits.arrival(now, entry, ticket);
        credits.used_until = now + IN_USE;
        if arrival != Some(Arrival::Credited) {
            credits.busy_until = credits.used_until;
        }
        if arrival.is_none() && credits.may_learn(entry) {
            credits.newest_check = credits.newest_check.max(Some(entry.item.call));
            return credits.checks.push_back((now + patience, entry, ticket));
        }
        self.conclude_leg(entry, arrival, Topic::Arrivals);
    }

    /// Waits for a leg's receipt to arrive.
    pub(crate) fn await_arrival(&mut self, entry: Entry, ticket: Ticket) {
        let now = self.now;
        self.end_stage(Stage::Finality, entry);
        let view = self.shard(ticket.destination);
        let (seat, table) = &view.credits.leader_table;
        let is_current = *seat == Some(view.leader.seat) && table.is_usable(now);
        match if is_current { table.arrival(ticket) } else { Some(Arrival::Pending) } {
            _ if view.leader.is_relay() => self.conclude_leg(entry, None, Topic::Deliveries),
            Some(Arrival::Pending) if view.credits.is_credited(now, ticket) => {
                self.conclude_leg(entry, Some(Arrival::Credited), Topic::Deliveries);
            }
            Some(Arrival::Pending) => {
                let awaited = view.credits.awaited.entry(ticket.source).or_default();
                awaited.push(Reverse((ticket.sequence, entry)));
            }
            arrival => self.conclude_leg(entry, arrival, Topic::Deliveries),
        }
    }

    /// Reads a shard's tables beside a read of its keys, which takes no further frame or round. Checks that
    /// have begun at other shards then find their answers waiting.
    pub(crate) fn refresh_credits(&mut self, shard: ShardId) {
        let (now, newest) = (self.now, self.calls.newest());
        let is_frugal = self.is_frugal_with(shard);
        let credits = &self.shard(shard).credits;
        let is_busy = now < credits.busy_until || (is_frugal && !credits.awaited.is_empty());
        let gap = if is_busy { Duration::ZERO } else { CALM_GAP };
        let is_due = credits.last_read.is_none_or(|(at, call)| call < newest && now >= at + gap);
        if is_due && now < credits.used_until {
            self.read_credits(shard);
        }
    }

    pub(crate) fn ask_for_credits(&mut self) {
        for shard in self.shards.select(|view| view.credits.has_waiters()) {
            self.review_checks(shard);
            self.watch_credits(shard);
        }
    }

    pub(crate) fn handle_credits(
        &mut self,
        (shard, seat): (ShardId, Seat),
        asking: Asking,
        response: Response,
    ) {
        let report = match response {
            Some(Ok(Reply::Bulk(BulkReply::Credits(report)))) => Some(report),
            _ => None,
        };
        match asking {
            Asking::Read(since, call) => self.handle_read((shard, seat), (since, call), report),
            Asking::Watch(since) => self.handle_watch(shard, since, report),
        }
    }

    fn review_checks(&mut self, shard: ShardId) {
        let now = self.now;
        while let Some((_, entry, _)) =
            self.shard(shard).credits.checks.pop_front_if(|it| it.0 <= now)
        {
            self.conclude_leg(entry, None, Topic::Arrivals);
        }
        let credits = &self.shard(shard).credits;
        let is_wanted = credits.newest_check.is_some_and(|call| !credits.has_asked_for(call));
        if is_wanted && !credits.checks.is_empty() && self.is_tick(shard) {
            self.read_credits(shard);
        }
    }

    fn read_credits(&mut self, shard: ShardId) {
        let (now, call, is_frugal) = (self.now, self.calls.newest(), self.is_frugal_with(shard));
        let view = self.shard(shard);
        if view.credits.open_reads.len() >= MAX_OPEN_READS {
            return;
        }
        view.credits.last_read = Some((now, call));
        for seat in view.ranking.best_readers(view.leader.seat, is_frugal) {
            let credits = &mut self.shard(shard).credits;
            let since = credits.tables[seat.index()].cursor(now);
            credits.open_reads.push(call);
            self.ask_about_ranges((shard, seat), Asking::Read(since, call));
        }
    }

    fn handle_read(
        &mut self,
        (shard, seat): (ShardId, Seat),
        (since, call): (u64, CallId),
        report: Option<CreditReport>,
    ) {
        let now = self.now;
        let view = self.shard(shard);
        let credits = &mut view.credits;
        if let Some(position) = credits.open_reads.iter().position(|&it| it == call) {
            credits.open_reads.remove(position);
        }
        if let Some(report) = report {
            credits.tables.iter_mut().for_each(|table| table.forget_unless_of(report.rebuilds));
            credits.tables[seat.index()].update(now, since, report, Some(call));
        } else {
            credits.tables[seat.index()] = Table::default();
            view.ranking.demote(seat);
        }
        let mut ended = Vec::new();
        for check @ (_, entry, ticket) in std::mem::take(&mut credits.checks) {
            let arrival = credits.arrival(now, entry, ticket);
            if arrival.is_none() && credits.may_learn(entry) {
                credits.checks.push_back(check);
            } else {
                ended.push((entry, arrival));
            }
        }
        for (entry, arrival) in ended {
            self.conclude_leg(entry, arrival, Topic::Arrivals);
        }
        // The answer to a watch is older, if it has been held for these.
        self.review_awaited(shard, |credits, ticket| match credits.is_credited(now, ticket) {
            true => Some(Arrival::Credited),
            false => Some(Arrival::Pending),
        });
    }

    fn watch_credits(&mut self, shard: ShardId) {
        let now = self.now;
        let view = self.shard(shard);
        if view.credits.is_watched || view.credits.awaited.is_empty() {
            return;
        }
        let (seat, paused_until) = (view.leader.seat, view.leader.paused_until);
        if paused_until > now {
            return self.wake_by(paused_until);
        }
        if !self.is_tick(shard) {
            return;
        }
        let credits = &mut self.shard(shard).credits;
        if credits.leader_table.0 != Some(seat) {
            credits.leader_table = (Some(seat), Table::default());
        }
        credits.is_watched = true;
        let since = credits.leader_table.1.cursor(now);
        self.ask_about_ranges((shard, seat), Asking::Watch(since));
    }

    fn handle_watch(&mut self, shard: ShardId, since: u64, report: Option<CreditReport>) {
        let now = self.now;
        let Credits { leader_table: (_, table), is_watched, .. } = &mut self.shard(shard).credits;
        *is_watched = false;
        let has_failed = report.is_none();
        match report {
            Some(report) => table.update(now, since, report, None),
            None => *table = Table::default(),
        }
        self.review_awaited(shard, |credits, ticket| {
            credits.leader_table.1.arrival(ticket).filter(|_| !has_failed)
        });
    }

    /// Ends the wait of each source's earliest legs, up to one that the tables `show` as pending.
    fn review_awaited(
        &mut self,
        shard: ShardId,
        show: impl Fn(&Credits, Ticket) -> Option<Arrival>,
    ) {
        let credits = &mut self.shards.of(shard).credits;
        let (mut awaited, mut ended) = (std::mem::take(&mut credits.awaited), Vec::new());
        awaited.retain(|&source, legs| {
            while let Some(&Reverse((sequence, entry))) = legs.peek() {
                let ticket = Ticket { source, destination: shard, sequence };
                let arrival = show(credits, ticket);
                if arrival == Some(Arrival::Pending) && self.calls.get(entry.item).is_some() {
                    break;
                }
                ended.push((entry, arrival));
                legs.pop();
            }
            !legs.is_empty()
        });
        credits.awaited = awaited;
        for (entry, arrival) in ended {
            self.conclude_leg(entry, arrival, Topic::Deliveries);
        }
    }

    fn ask_about_ranges(&mut self, (shard, seat): (ShardId, Seat), asking: Asking) {
        let (Asking::Read(since, _) | Asking::Watch(since)) = asking;
        let question = Bulk::Credits { since, waits: matches!(asking, Asking::Watch(_)) };
        self.ask(shard, seat, Question::Read(Request::Bulk(question)), Purpose::Credits(asking));
    }

    fn end_stage(&mut self, stage: Stage, entry: Entry) {
        if let Some(item) = self.calls.get(entry.item).filter(|_| entry.leg == 0) {
            let since = std::mem::replace(&mut item.since, self.now);
            self.stages.record((stage, Part::Answer), self.now.saturating_sub(since), 1);
        }
    }

    /// Passes on what the tables have told, or else asks about the leg's ticket.
    fn conclude_leg(&mut self, entry: Entry, arrival: Option<Arrival>, otherwise: Topic) {
        if let Some(arrival) = arrival {
            self.counters.count(Event::RangeAnswers);
            if otherwise == Topic::Deliveries {
                self.end_stage(Stage::Credit, entry);
            }
            self.handle_arrival(entry, arrival);
        } else {
            self.counters.count(Event::TicketsAsked);
            self.enqueue(otherwise, entry);
        }
    }
}

impl Credits {
    /// What two members' tables show of a receipt, if that is good for `entry`.
    fn arrival(&self, now: Time, entry: Entry, ticket: Ticket) -> Option<Arrival> {
        let (mut credited, mut pending) = (0, 0);
        for table in self.tables.iter().filter(|table| table.is_usable(now)) {
            match table.arrival(ticket) {
                Some(Arrival::Credited) => credited += 1,
                Some(_) if table.is_as_new_as(entry.item.call) => pending += 1,
                _ => {}
            }
        }
        match (credited, pending) {
            (2.., _) => Some(Arrival::Credited),
            (_, 2..) => Some(Arrival::Pending),
            _ => None,
        }
    }

    fn is_credited(&self, now: Time, ticket: Ticket) -> bool {
        let shows =
            |it: &&Table| it.is_usable(now) && it.arrival(ticket) == Some(Arrival::Credited);
        self.tables.iter().filter(shows).count() >= 2
    }

    fn has_asked_for(&self, call: CallId) -> bool {
        self.last_read.is_some_and(|(_, newest)| call <= newest)
    }

    /// Whether two members have yet to answer a read on behalf of `entry`.
    fn may_learn(&self, entry: Entry) -> bool {
        let call = entry.item.call;
        let answers = self.tables.iter().filter(|table| table.is_as_new_as(call)).count();
        answers < 2 && (!self.has_asked_for(call) || self.open_reads.iter().any(|&it| call <= it))
    }

    fn has_waiters(&self) -> bool {
        !self.checks.is_empty() || (!self.is_watched && !self.awaited.is_empty())
    }
}
