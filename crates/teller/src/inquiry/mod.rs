//! Gathering many tasks' questions into one, and putting it to members until enough have answered.

mod lines;
mod probes;
mod pruning;
mod quorum;
mod ranking;
mod witnesses;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_ledger::{SEATS, Seat, ShardId};
use kedge_service::{
    Arrival, Bulk, BulkReply, Catalog, CatalogReply, DeepLookup, Query, Refusal, Reply, Request,
};
use rand::{RngExt, seq::IteratorRandom};
use rustc_hash::FxHashMap;

pub(crate) use self::{
    lines::{Entry, Topic},
    quorum::repeated,
    ranking::Ranking,
};
use self::{
    lines::{LineId, Lines},
    ranking::Order,
};
use crate::{
    Failure, Part, Question, Response, Teller, Time,
    calls::{End, ItemId},
    dense::ByShard,
    leader::QUESTION_TIMEOUT,
    teller::Purpose,
};

/// The least time between two questions about a silent shard's buckets.
const MAP_INTERVAL: Duration = Duration::from_millis(500);
/// A write goes on without news of a leg once its payee's shard has been silent about it for this long,
/// or has failed so many times in a row, which takes about as long. A read never does.
const ARRIVAL_PATIENCE: (Duration, u8) = (Duration::from_secs(1), 16);
/// A brief question goes to one more member once it has taken half as long again as usual, and this.
const HEDGE_MARGIN: Duration = Duration::from_millis(25);
/// How often slow members are looked for.
const REVIEW_INTERVAL: Duration = Duration::from_millis(8);
/// A question with this many entries costs more than its frame does, so the leader is spared it.
const LONG_QUESTION: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct InquiryId(u64);

#[derive(Default)]
pub(crate) struct Inquiries {
    lines: ByShard<Lines>,
    /// Each shard's count of rebuilds, as two members last told.
    pub(crate) rebuilds: ByShard<u32>,
    /// What rests after a setback, by the time at which it joins a line again.
    resting: BTreeMap<Time, Vec<(Topic, Entry)>>,
    open: FxHashMap<InquiryId, Box<Inquiry>>,
    /// When each resent split stops waiting for its block alone.
    debits_due: BTreeMap<Time, Vec<ItemId>>,
    count: u64,
    next_map: Time,
    next_review: Time,
}

struct Inquiry {
    line: LineId,
    shard: ShardId,
    topic: Topic,
    entries: Vec<Entry>,
    /// The shard's count of rebuilds when it began, if any procedure may go by its replies.
    rebuilds: Option<u32>,
    request: Request,
    replies: Vec<(Seat, Reply)>,
    /// Whether it goes on until two members have given the same reply.
    needs_witness: bool,
    /// How often each member has been asked, and whether it owes or has given a reply.
    attempts: [u8; SEATS],
    is_engaged: [bool; SEATS],
    has_pruned: [bool; SEATS],
    /// Whether a member has refused for a reason that soon passes.
    has_met_busy: bool,
    has_asked_of_retentions: bool,
    failures: usize,
    began: Time,
    hedge_at: Time,
    /// When it had the fewest replies that can do.
    could_end_at: Option<Time>,
}

impl Inquiries {
    pub(crate) fn deadline(&self) -> Option<Time> {
        (!self.open.is_empty()).then_some(self.next_review)
    }
}

impl Teller {
    fn begin_inquiry(
        &mut self,
        shard: ShardId,
        topic: Topic,
        entries: Vec<Entry>,
        request: Request,
    ) {
        let line = self.line_of(shard, topic, entries[0]);
        let open = &mut self.inquiries.line(line).open;
        *open = (open.0 + 1, open.1 + entries.len());
        self.inquiries.count += 1;
        let (id, now) = (InquiryId(self.inquiries.count), self.now);
        let needs_witness = self.needs_witness(topic, &entries, &request);
        let is_of_procedure = |it: &Entry| self.calls.parent_of(it.item).is_some();
        let has_procedure = !self.procedures.is_empty() && entries.iter().any(is_of_procedure);
        let rebuilds = has_procedure.then(|| *self.inquiries.rebuilds.of(shard));
        let inquiry = Inquiry {
            line,
            shard,
            topic,
            entries,
            rebuilds,
            request,
            replies: Vec::new(),
            needs_witness,
            attempts: [0; SEATS],
            is_engaged: [false; SEATS],
            has_pruned: [false; SEATS],
            has_met_busy: false,
            has_asked_of_retentions: false,
            failures: 0,
            began: now,
            hedge_at: now,
            could_end_at: None,
        };
        let wanted = inquiry.wanted();
        self.inquiries.open.insert(id, Box::new(inquiry));
        (0..wanted).for_each(|_| self.ask_next(id));
        if let Some(seat) = self.shard(shard).ranking.of(topic).next_to_sample(now) {
            self.ask_member(id, seat);
        }
    }

    /// Asks the best of the members that have been asked least.
    fn ask_next(&mut self, id: InquiryId) {
        let inquiry = &self.inquiries.open[&id];
        let is_frugal = self.is_frugal_with(inquiry.shard);
        let view = self.shards.of(inquiry.shard);
        let free = Seat::ALL.into_iter().filter(|seat| !inquiry.is_engaged[seat.index()]);
        let leader = view.leader.seat;
        let order = match inquiry.topic {
            Topic::Lookup if is_frugal => Order::InUse(view.ranking.best_readers(leader, true)),
            // If the leader has stopped, a payment would wait for it twice.
            Topic::Lookup => Order::LeaderLast,
            _ if inquiry.entries.len() >= LONG_QUESTION => Order::LeaderLast,
            _ => Order::of_reads(is_frugal),
        };
        let rank = |&seat: &Seat| {
            (
                inquiry.attempts[seat.index()],
                view.ranking.rank(inquiry.topic, seat, (leader, order)),
            )
        };
        if let Some(seat) = free.min_by_key(rank) {
            self.ask_member(id, seat);
        }
    }

    fn ask_member(&mut self, id: InquiryId, seat: Seat) {
        let held = 2 * self.own_gap();
        let inquiry = self.inquiries.open.get_mut(&id).expect("it is open");
        if std::mem::replace(&mut inquiry.is_engaged[seat.index()], true) {
            return;
        }
        inquiry.attempts[seat.index()] += 1;
        let (shard, topic) = (inquiry.shard, inquiry.topic);
        let longest = topic.hedge_delay() + held;
        let usual = self.shards.of(shard).ranking.usual(seat, topic);
        let is_brief = topic.stage().is_some() && inquiry.entries.len() < LONG_QUESTION;
        let delay = usual.filter(|_| is_brief).map_or(longest, |it| it * 3 / 2 + HEDGE_MARGIN);
        inquiry.hedge_at = inquiry.hedge_at.max(self.now + delay.min(longest));
        let question = Question::Read(inquiry.request.clone());
        self.ask(shard, seat, question, Purpose::Inquiry(id, topic));
    }

    pub(crate) fn handle_answer(
        &mut self,
        (id, topic): (InquiryId, Topic),
        (shard, seat): (ShardId, Seat),
        took: Duration,
        response: Response,
    ) {
        if let Some(Ok(reply)) = &response {
            self.note_for_procedures(id, reply);
        }
        let view = self.shards.of(shard);
        match response {
            Some(Ok(_)) => view.ranking.of(topic).note_reply(self.now, seat, took),
            _ => view.ranking.demote(seat),
        }
        let Some(inquiry) = self.inquiries.open.get_mut(&id) else { return };
        match response {
            Some(Ok(reply)) if fits(shard, &inquiry.request, &reply) => {
                if topic.is_of_probes() {
                    return self.handle_traces(id, seat, reply);
                }
                if inquiry.needs_witness {
                    return self.handle_testimony(id, seat, reply);
                }
                inquiry.replies.push((seat, reply));
                if !self.settle(id) {
                    self.ask_for_more(id);
                }
                return;
            }
            Some(Err(kedge_service::Failure::Refused(refusal))) => {
                if inquiry.topic == Topic::Single && is_about_account(refusal) {
                    let entry = self.close_inquiry(id).entries[0];
                    return self.handle_refused_question(entry, refusal);
                }
                view.note_refusal(refusal);
                inquiry.note_refusal(seat, refusal);
            }
            _ => view.ranking.demote(seat),
        }
        inquiry.is_engaged[seat.index()] = inquiry.has_pruned[seat.index()];
        inquiry.failures += 1;
        // A member that is slow or silent may keep what the others have pruned.
        let possible_keepers = inquiry.has_pruned.iter().filter(|&&has| !has).count();
        let is_gone = possible_keepers < topic.members() + usize::from(inquiry.needs_witness);
        if is_gone && topic == Topic::Debit {
            self.give_up(id);
        } else if is_gone {
            self.end_as_not_kept(id);
        } else if inquiry.failures >= SEATS && !inquiry.has_fewest() {
            if !self.ask_of_retentions(id) {
                self.give_up(id);
            }
        } else if inquiry.needs_witness
            || inquiry.has_pruned[seat.index()]
            || inquiry.replies.len() + inquiry.awaited() < topic.members()
        {
            self.ask_next(id);
        } else if !self.settle(id) {
            self.ask_for_more(id);
        }
    }

    fn note_for_procedures(&mut self, id: InquiryId, reply: &Reply) {
        if let Some(it @ &Inquiry { shard, topic, rebuilds: Some(rebuilds), .. }) =
            self.inquiries.open.get(&id).map(|it| &**it)
            && fits(shard, &it.request, reply)
        {
            let entries = it.entries.clone();
            self.note_basis((shard, rebuilds), (topic, &entries), reply);
        }
    }

    pub(crate) fn read_debits_at(&mut self, time: Time, id: ItemId) {
        self.inquiries.debits_due.entry(time).or_default().push(id);
    }

    /// Asks one more member wherever those that were asked are slow.
    pub(crate) fn review_inquiries(&mut self) {
        let now = self.now;
        if now < self.inquiries.next_review {
            return;
        }
        self.inquiries.next_review = now + REVIEW_INTERVAL;
        while let Some(due) = self.inquiries.debits_due.first_entry().filter(|it| *it.key() <= now)
        {
            due.remove().into_iter().for_each(|id| _ = self.read_debits(id));
        }
        let slow = self.inquiries.open.iter().filter(|(_, inquiry)| inquiry.hedge_at <= now);
        for id in BTreeSet::from_iter(slow.map(|(&id, _)| id)) {
            if self.settle(id) {
                continue;
            }
            let inquiry = &self.inquiries.open[&id];
            let (shard, age) = (inquiry.shard, now - inquiry.began);
            let has_replied = |seat| inquiry.replies.iter().any(|&(by, _)| by == seat);
            for seat in Seat::ALL {
                if inquiry.is_engaged[seat.index()] && !has_replied(seat) {
                    self.shards.of(shard).ranking.of(inquiry.topic).note_wait(seat, age);
                }
            }
            let is_optional = inquiry.topic == Topic::Arrivals || inquiry.topic.is_of_probes();
            let is_overdue = is_optional && age >= ARRIVAL_PATIENCE.0;
            if inquiry.has_fewest() {
                if inquiry.attempts.contains(&0) {
                    self.ask_next(id);
                }
            } else if age >= QUESTION_TIMEOUT || is_overdue {
                self.give_up(id);
            } else if inquiry.is_engaged.contains(&false) {
                self.ask_next(id);
            } else {
                self.ask_of_retentions(id);
                self.ask_for_map(shard);
            }
        }
    }

    /// Takes another shard's word for where the `silent` one's buckets are. If that is wrong, the
    /// lookups that it misleads are redirected.
    pub(crate) fn handle_map(&mut self, silent: ShardId, response: Response) {
        let Some(Ok(Reply::Map { map, .. })) = response else { return };
        for (known, (_, home)) in self.homes.iter_mut().zip(map.lines()) {
            if *known == silent {
                *known = home.shard;
            }
        }
    }

    /// A bucket's former home need not be up to say that the bucket has left.
    fn ask_for_map(&mut self, silent: ShardId) {
        if self.now < self.inquiries.next_map {
            return;
        }
        self.inquiries.next_map = self.now + MAP_INTERVAL;
        let others = ShardId::first(self.shard_count).filter(|&shard| shard != silent);
        if let Some(other) = others.choose(&mut self.random) {
            let seat = Seat::ALL[self.random.random_range(..SEATS)];
            let question = Question::Read(Request::Query(Query::Map(None)));
            self.ask(other, seat, question, Purpose::Map(silent));
        }
    }

    fn give_up(&mut self, id: InquiryId) {
        let Inquiry { shard, topic, entries, began, .. } = self.close_inquiry(id);
        let is_silent = self.now >= began + ARRIVAL_PATIENCE.0;
        for entry in entries {
            let is_overdue = self.calls.get(entry.item).is_some_and(|item| {
                item.work.is_write() && (is_silent || item.retries >= ARRIVAL_PATIENCE.1)
            });
            // Those stand in for a block that cannot be read.
            let has_debits = self.calls.get(entry.item).is_some_and(|it| it.debits.is_some());
            if topic == Topic::Arrivals && is_overdue {
                self.handle_arrival(entry, Arrival::Pending);
            } else if topic.is_of_probes() {
                self.end_probe(entry, None);
            } else if topic == Topic::Content && !has_debits {
                self.seek_content_again(entry.item);
            } else {
                self.retry(topic, entry);
            }
        }
        self.ask_for_map(shard);
    }

    fn handle_refused_question(&mut self, entry: Entry, refusal: Refusal) {
        let Refusal::Elsewhere(home) = refusal else {
            return self.calls.fail(entry.item, Failure::Refused(refusal));
        };
        if let Some(bucket) = self.calls.get(entry.item).and_then(|item| item.work.bucket()) {
            self.set_home(bucket, home.shard);
        }
        self.retry(Topic::Single, entry);
    }

    fn close_inquiry(&mut self, id: InquiryId) -> Inquiry {
        let inquiry = *self.inquiries.open.remove(&id).expect("it is open");
        let open = &mut self.inquiries.line(inquiry.line).open;
        *open = (open.0 - 1, open.1 - inquiry.entries.len());
        if inquiry.topic == Topic::Lookup {
            self.shards.of(inquiry.shard).ticks.awaits_lookups = false;
        }
        if let Some(stage) = inquiry.topic.stage() {
            let took = self.now.saturating_sub(inquiry.began);
            self.stages.record((stage, Part::Answer), took, inquiry.entries.len());
        }
        inquiry
    }

    fn handle_replies(
        &mut self,
        shard: ShardId,
        (topic, has_witness): (Topic, bool),
        entries: Vec<Entry>,
        mut replies: Vec<(Seat, Reply)>,
    ) {
        match (replies.remove(0), replies.pop()) {
            ((_, Reply::Catalog(CatalogReply::Accounts(found))), _) if topic == Topic::Single => {
                self.handle_asked_accounts(entries[0], found);
            }
            ((_, reply), _) if topic == Topic::Rebuilds => {
                if let Reply::Bulk(BulkReply::Credits(report)) = &reply
                    && report.rebuilds != Bulk::SUSPENDED
                {
                    *self.inquiries.rebuilds.of(shard) = report.rebuilds;
                }
                for entry in entries {
                    self.calls.end(entry.item, End::Reply(Box::new(reply.clone())));
                }
            }
            ((_, reply), _) if topic == Topic::Single => {
                self.calls.end(entries[0].item, End::Reply(Box::new(reply)));
            }
            ((_, Reply::Bulk(BulkReply::Accounts(found))), _) => {
                entries.into_iter().zip(found).for_each(|(it, payee)| self.handle_payee(it, payee));
            }
            ((_, Reply::Catalog(CatalogReply::Accounts(found))), other) => {
                let other = match &other {
                    Some((_, Reply::Catalog(CatalogReply::Accounts(other)))) => other,
                    _ => &found,
                };
                for (entry, (&one, &other)) in entries.into_iter().zip(found.iter().zip(other)) {
                    self.handle_account(topic, entry, (one, other));
                }
            }
            (
                (_, Reply::Catalog(CatalogReply::Holds(found))),
                Some((_, Reply::Catalog(CatalogReply::Holds(other)))),
            ) => {
                for (entry, pair) in entries.into_iter().zip(found.into_iter().zip(other)) {
                    self.handle_hold(entry, pair);
                }
            }
            ((_, Reply::Bulk(BulkReply::Progress { arrivals, .. })), _) => {
                entries
                    .into_iter()
                    .zip(arrivals)
                    .for_each(|(it, how)| self.handle_arrival(it, how));
            }
            ((_, Reply::Record(found)), _) if topic == Topic::Debit => {
                self.handle_debit(entries[0], found);
            }
            ((_, Reply::Record(found)), _) => self.handle_recalled(entries[0], found),
            ((_, Reply::Requests(found)), _) => {
                for (entry, executed) in entries.into_iter().zip(found) {
                    if !self.is_its_request(entry.item, executed.as_ref()) {
                        self.seek_content_again(entry.item);
                    } else if self.check_likeness(has_witness, entry.item, executed.as_ref()) {
                        self.handle_content(shard, entry.item, executed);
                    }
                }
            }
            _ => unreachable!("each reply fits its question"),
        }
    }
}

/// Whether every member of the shard would say the same.
fn is_about_account(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::Elsewhere(_) | Refusal::Earlier | Refusal::NoSuchAccount(_))
}

/// Whether `reply` is of the kind and length that `request` calls for.
fn fits(shard: ShardId, request: &Request, reply: &Reply) -> bool {
    match (request, reply) {
        (
            Request::Keys(lookup) | Request::DeepKeys(DeepLookup { lookup, .. }),
            Reply::Keys(report),
        ) => report.seen.shard == shard && report.keys.len() == lookup.keys.len(),
        (Request::Bulk(Bulk::Accounts(asked)), Reply::Bulk(BulkReply::Accounts(found))) => {
            asked.len() == found.len()
        }
        (Request::Catalog(question), Reply::Catalog(reply)) => match (question, reply) {
            (
                Catalog::Accounts(asked) | Catalog::FinalAccounts(asked),
                CatalogReply::Accounts(found),
            ) => asked.len() == found.len(),
            (Catalog::Holds(asked), CatalogReply::Holds(found)) => asked.len() == found.len(),
            (Catalog::HoldsOf { .. } | Catalog::Due { .. }, CatalogReply::Page(_))
            | (Catalog::Tills { .. }, CatalogReply::Tills(_)) => true,
            _ => false,
        },
        (
            Request::Bulk(Bulk::Arrivals(asked)),
            Reply::Bulk(BulkReply::Progress { arrivals, .. }),
        ) => asked.len() == arrivals.len(),
        (Request::Bulk(Bulk::Credits { .. }), Reply::Bulk(BulkReply::Credits(_))) => true,
        (Request::Query(Query::Feed { .. }), Reply::Feed(_)) => true,
        (Request::Probes(asked), Reply::Traces(found)) => asked.0.len() == found.0.len(),
        (Request::Query(Query::Requests { indexes, .. }), Reply::Requests(found)) => {
            indexes.len() == found.len()
        }
        (
            Request::Delivery(_) | Request::Order(_) | Request::Query(Query::Taken(_)),
            Reply::Record(_),
        ) => true,
        _ => false,
    }
}
