//! The lines in which tasks wait to be asked about, one for each shard and topic.

use std::time::Duration;

use kedge_ledger::{BucketId, ScopedKey, ShardId};
use kedge_service::{
    Bulk, Catalog, DeepLookup, KeyLookup, MAX_BULK, MAX_KEYS, MAX_PLACES, MAX_PROBES, Naming,
    Query, Request,
};

use strum::EnumCount;

use super::Inquiries;
use crate::{
    Part, Question, Stage, Teller, Time,
    calls::{Item, ItemId},
    lookup::SECOND_KEY,
    queue::FairQueue,
    task::Work,
    teller::Purpose,
};

/// The longest rest between two tries. The first is a millisecond, and each is twice the last.
const MAX_BACKOFF: Duration = Duration::from_millis(100);
/// A line has no more entries asked about at once than this many of the longest lookups.
const MAX_OPEN_ENTRIES: usize = 4 * MAX_KEYS;

/// What a shard is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumCount, strum::FromRepr)]
pub(crate) enum Topic {
    /// Whether keys are unused, before signing.
    Lookup,
    /// The same, of an earlier home.
    Retrace,
    /// What became of keys, linearizably.
    KeyRead,
    /// The same in all history since a block.
    OldKeys,
    /// The same, of an earlier home.
    OldRetrace,
    /// Whether payees can be paid.
    Payees,
    Accounts,
    /// Which accounts have some names.
    Names,
    Holds,
    /// One task's own question.
    Single,
    /// Probes of final history.
    Probes,
    /// Probes of whether keys are unused.
    KeyProbes,
    /// What requests asked for, and their legs' records.
    Content,
    /// What has become of receipts so far, where the ranges of [credits](crate::credits) do not tell.
    Arrivals,
    /// The same of the leader, who waits for one to arrive.
    Deliveries,
    /// What became of receipts that have arrived, and whose records are on the disk.
    Archived,
    /// The whole record of one such receipt, which may be in the object store.
    Recall,
    /// The record of a resent split's leg, while its block cannot be read.
    Debit,
    /// How often it has lost blocks, before a procedure answers.
    Rebuilds,
}

/// A task, or one of its legs, steps or keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub(crate) item: ItemId,
    pub(crate) leg: u8,
}

impl From<ItemId> for Entry {
    fn from(item: ItemId) -> Self {
        Self { item, leg: 0 }
    }
}

/// Names a line. Callers' reads of history have their own, since a slow object store can hold up
/// every question in one, and writes must not wait for that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineId {
    shard: ShardId,
    topic: Topic,
    is_for_readers: bool,
}

/// One shard's, by their [positions](LineId::position).
#[derive(Default)]
pub(super) struct Lines {
    all: Vec<Line>,
    /// Has a bit for each in which anything may be waiting.
    waiting: u64,
}

#[derive(Default)]
pub(super) struct Line {
    queue: FairQueue<Entry>,
    /// How many of its inquiries are open, and their entries.
    pub(super) open: (usize, usize),
    watched_at: Time,
}

impl LineId {
    fn position(self) -> usize {
        const { assert!(2 * Topic::COUNT <= u64::BITS as usize) };
        2 * self.topic as usize + usize::from(self.is_for_readers)
    }

    fn at(shard: ShardId, position: usize) -> Self {
        let topic = Topic::from_repr(position / 2).expect("a line has that position");
        Self { shard, topic, is_for_readers: position % 2 == 1 }
    }
}

impl Inquiries {
    pub(super) fn line(&mut self, id: LineId) -> &mut Line {
        let all = &mut self.lines.of(id.shard).all;
        if all.is_empty() {
            all.resize_with(2 * Topic::COUNT, Line::default);
        }
        &mut all[id.position()]
    }
}

impl Topic {
    /// What is asked first about `work`, unless that is a procedure.
    pub(crate) fn first_of(work: &Work) -> Option<Self> {
        Some(match work {
            Work::Write(_) => Self::Lookup,
            Work::Replay { .. } | Work::ReadKey { .. } => Self::KeyRead,
            Work::ReadOldKey { .. } => Self::OldKeys,
            Work::ReadRecord(_) => Self::Content,
            Work::ReadAccount(Naming::Number(_)) => Self::Accounts,
            Work::ReadAccount(_) => Self::Names,
            Work::ReadHold(_) => Self::Holds,
            Work::Ask(_, request) => match &**request {
                Request::Probes(it) if it.needs_fresh_state() => Self::KeyProbes,
                Request::Probes(_) => Self::Probes,
                Request::Bulk(Bulk::Credits { .. }) => Self::Rebuilds,
                _ => Self::Single,
            },
            Work::Run(_) => return None,
        })
    }

    pub(crate) fn stage(self) -> Option<Stage> {
        match self {
            Self::Lookup => Some(Stage::Lookup),
            Self::KeyRead | Self::Accounts | Self::Names => Some(Stage::Read),
            _ => None,
        }
    }

    /// The fewest members that must answer. With two, one that lies can neither have a key paid twice, nor
    /// choose who is paid.
    pub(super) fn members(self) -> usize {
        use Topic::{Holds, Lookup, Names, OldKeys, OldRetrace, Retrace};
        if matches!(self, Lookup | Retrace | OldKeys | OldRetrace | Names | Holds) { 2 } else { 1 }
    }

    /// How long a member may take before another is asked as well.
    pub(super) fn hedge_delay(self) -> Duration {
        let reads_a_block =
            matches!(self, Self::Content | Self::Archived | Self::Recall | Self::Single);
        Duration::from_millis(if reads_a_block { 600 } else { 150 })
    }

    /// The most entries in one question, and the most questions at once. It takes 32 to have one at
    /// every tick, if the shard is on another continent.
    fn limits(self) -> (usize, usize) {
        match self {
            Self::Lookup | Self::Retrace | Self::KeyRead => (MAX_KEYS, 32),
            Self::OldKeys | Self::OldRetrace => (MAX_KEYS, 32),
            Self::Payees
            | Self::Accounts
            | Self::Names
            | Self::Holds
            | Self::Rebuilds
            | Self::Arrivals
            | Self::Archived
            | Self::Deliveries => (MAX_BULK, 32),
            Self::Content => (MAX_PLACES, 4),
            Self::Probes | Self::KeyProbes => (MAX_PROBES, 32),
            Self::Recall | Self::Single | Self::Debit => (1, 32),
        }
    }
}

impl Item {
    /// Whether it has not gone on without an answer.
    pub(crate) fn awaits(&self, topic: Topic) -> bool {
        match topic {
            Topic::Content => {
                self.used.as_ref().map_or(self.work.key().is_none(), |it| !it.is_whole)
            }
            Topic::Debit => self.debits.is_some() && self.awaits(Topic::Content),
            _ => true,
        }
    }
}

impl Teller {
    /// Has `entry` asked about, at the shard that can answer.
    pub(crate) fn enqueue(&mut self, topic: Topic, entry: Entry) {
        let Some(item) = self.calls.get(entry.item).filter(|it| it.awaits(topic)) else { return };
        item.since = self.now;
        let scope = item.work.key().map(|id| id.scope);
        let home = |bucket: BucketId| self.homes[bucket.index()];
        let shard = match topic {
            Topic::Lookup | Topic::KeyRead | Topic::OldKeys => scope.map(|it| home(it.bucket())),
            Topic::Retrace | Topic::OldRetrace => item.earlier.map(|home| home.shard),
            Topic::Payees | Topic::Accounts | Topic::Names => {
                item.account(entry.leg).map(|it| home(it.bucket()))
            }
            Topic::Holds | Topic::Single | Topic::Probes | Topic::KeyProbes | Topic::Rebuilds => {
                Some(item.work.shard(&self.homes))
            }
            Topic::Content | Topic::Debit => item.place().map(|(shard, _)| shard),
            Topic::Arrivals | Topic::Deliveries | Topic::Archived | Topic::Recall => {
                item.ticket(entry.leg).map(|ticket| ticket.destination)
            }
        };
        let shard = shard.expect("a task has what its topic asks about");
        // Behind a long line at each hop, no call would get through all its hops in time.
        let is_later_hop = item.is_on_detour(entry.leg);
        let is_busy = |&payer: &_| self.calls.is_busy(payer);
        let busy_payer = scope.filter(|_| topic.members() > 1).filter(is_busy);
        let line = self.line_of(shard, topic, entry);
        let queue = &mut self.inquiries.line(line).queue;
        if is_later_hop {
            queue.push_first(entry)
        } else {
            queue.push(entry, busy_payer)
        }
        self.inquiries.lines.of(shard).waiting |= 1 << line.position();
    }

    pub(super) fn line_of(&mut self, shard: ShardId, topic: Topic, entry: Entry) -> LineId {
        use Topic::{Content, OldKeys, OldRetrace, Probes, Recall, Single};
        let reads_history = |item: &mut Item| match &item.work {
            Work::Ask(_, request) if matches!(**request, Request::Catalog(_)) => false,
            _ => item.is_read,
        };
        let is_for_readers =
            matches!(topic, Single | Probes | Content | Recall | OldKeys | OldRetrace)
                && self.calls.get(entry.item).is_some_and(reads_history);
        LineId { shard, topic, is_for_readers }
    }

    /// The same after a setback, and so after a rest.
    pub(crate) fn retry(&mut self, topic: Topic, entry: Entry) {
        let Some(item) = self.calls.get(entry.item) else { return };
        let backoff = Duration::from_millis(1 << item.retries.min(10)).min(MAX_BACKOFF);
        item.retries = item.retries.saturating_add(1);
        self.inquiries.resting.entry(self.now + backoff).or_default().push((topic, entry));
    }

    pub(crate) fn send_inquiries(&mut self) {
        let now = self.now;
        while let Some(rested) = self.inquiries.resting.first_entry().filter(|it| *it.key() <= now)
        {
            rested.remove().into_iter().for_each(|(topic, entry)| self.enqueue(topic, entry));
        }
        if let Some(&next) = self.inquiries.resting.keys().next() {
            self.wake_by(next);
        }
        for shard in self.inquiries.lines.select(|it| it.waiting != 0) {
            let mut waiting = self.inquiries.lines.of(shard).waiting;
            while waiting != 0 {
                let line = LineId::at(shard, waiting.trailing_zeros() as usize);
                while let Some(entries) = self.next_entries(line) {
                    self.ask_about(shard, line.topic, entries);
                }
                let is_empty = self.inquiries.line(line).queue.len() == 0;
                self.inquiries.lines.of(shard).waiting &= !(u64::from(is_empty) << line.position());
                waiting &= waiting - 1;
            }
        }
    }

    /// One question's worth of a line, if it is time to ask one.
    fn next_entries(&mut self, id @ LineId { shard, topic, .. }: LineId) -> Option<Vec<Entry>> {
        // A backlog is left in this line, where payers take turns and no lookup grows stale.
        let is_backed_up =
            |of_busy| topic == Topic::Lookup && self.outboxes.is_backed_up(shard, of_busy);
        if is_backed_up(false) {
            return None;
        }
        let ((most, window), skips_busy) = (topic.limits(), is_backed_up(true));
        let line = self.inquiries.line(id);
        let length = if skips_busy { line.queue.shared_len() } else { line.queue.len() };
        let ((inquiries, entries), watched_at) = (line.open, line.watched_at);
        if length == 0 || inquiries >= window || entries >= MAX_OPEN_ENTRIES {
            return None;
        }
        if topic == Topic::Deliveries {
            let leader = &self.shards.of(shard).leader;
            let mut due = leader.paused_until;
            if leader.is_relay() && length < most {
                due = due.max(watched_at + leader.watch_gap());
            }
            if due > self.now {
                self.wake_by(due);
                return None;
            }
        }
        let is_due = match topic {
            _ if length >= most => true,
            Topic::Lookup => self.is_tick_for_lookups(shard),
            _ => self.is_tick(shard),
        };
        let line = is_due.then(|| self.inquiries.line(id))?;
        let queued =
            std::iter::from_fn(
                || if skips_busy { line.queue.pop_shared() } else { line.queue.pop() },
            );
        let live = queued.filter(|entry| {
            let item = self.calls.get(entry.item).filter(|it| it.awaits(topic));
            if let Some((item, stage)) = item.as_ref().zip(topic.stage()) {
                self.stages.record((stage, Part::Tick), self.now.saturating_sub(item.since), 1);
            }
            item.is_some()
        });
        Some(Vec::from_iter(live.take(most))).filter(|entries| !entries.is_empty())
    }

    fn ask_about(&mut self, shard: ShardId, topic: Topic, entries: Vec<Entry>) {
        if topic == Topic::KeyRead {
            self.refresh_credits(shard);
        }
        let request = match topic {
            Topic::Lookup | Topic::KeyRead | Topic::Retrace => {
                Request::Keys(self.lookup_of(topic, &entries))
            }
            Topic::OldKeys | Topic::OldRetrace => {
                return self.ask_for_old_keys(shard, topic, entries);
            }
            Topic::Payees => {
                let payee = |item: &Item, step| Some(item.payee(step)?.0);
                Request::Bulk(Bulk::Accounts(self.gather(&entries, payee)))
            }
            Topic::Accounts | Topic::Names => {
                Request::Catalog(Catalog::Accounts(self.gather(&entries, Item::account)))
            }
            Topic::Holds => {
                let hold =
                    |it: &Item, _| if let Work::ReadHold(id) = it.work { Some(id) } else { None };
                Request::Catalog(Catalog::Holds(self.gather(&entries, hold)))
            }
            Topic::Single => {
                let question = |it: &Item, _| match &it.work {
                    Work::Ask(_, request) => Some(Request::clone(request)),
                    _ => None,
                };
                self.gather(&entries, question).remove(0)
            }
            Topic::Probes | Topic::KeyProbes => self.probes_of(&entries),
            Topic::Arrivals | Topic::Archived => {
                Request::Bulk(Bulk::Arrivals(self.gather(&entries, Item::ticket)))
            }
            Topic::Rebuilds => Request::Bulk(Bulk::REBUILDS),
            Topic::Recall => Request::Delivery(self.gather(&entries, Item::ticket)[0]),
            Topic::Debit => Request::Query(Query::Taken(self.gather(&entries, Item::debit_id)[0])),
            Topic::Deliveries => return self.watch_deliveries(shard, entries),
            Topic::Content => return self.ask_for_contents(shard, entries),
        };
        self.begin_inquiry(shard, topic, entries, request);
    }

    fn lookup_of(&mut self, topic: Topic, entries: &[Entry]) -> KeyLookup {
        let is_earlier = matches!(topic, Topic::Retrace | Topic::OldRetrace);
        let key = |item: &Item, part| {
            let id = item.work.key()?;
            let key = if part == SECOND_KEY { item.work.request()?.second_key? } else { id.key };
            let epoch = item.earlier.filter(|_| is_earlier).map(|home| home.epoch);
            Some((ScopedKey { key, ..id }, epoch))
        };
        let fresh = matches!(topic, Topic::KeyRead | Topic::OldKeys);
        KeyLookup { keys: self.gather(entries, key), fresh }
    }

    /// Asks one question for each block that a search begins at.
    fn ask_for_old_keys(&mut self, shard: ShardId, topic: Topic, entries: Vec<Entry>) {
        let since = |item: &Item, _| match item.work {
            Work::ReadOldKey { since, .. } => Some(since),
            _ => None,
        };
        let mut dated = Vec::from_iter(self.gather(&entries, since).into_iter().zip(entries));
        dated.sort_by_key(|&(since, _)| since);
        for alike in dated.chunk_by(|one, next| one.0 == next.0) {
            let entries = Vec::from_iter(alike.iter().map(|&(_, entry)| entry));
            let (lookup, since) = (self.lookup_of(topic, &entries), Some(alike[0].0));
            let request = Request::DeepKeys(DeepLookup { lookup, since });
            self.begin_inquiry(shard, topic, entries, request);
        }
    }

    /// Asks one question for each block.
    fn ask_for_contents(&mut self, shard: ShardId, entries: Vec<Entry>) {
        let places = self.gather(&entries, |item, _| Some(item.place()?.1));
        let mut placed = Vec::from_iter(places.into_iter().zip(entries));
        placed.sort_by_key(|&(place, _)| place);
        for block in placed.chunk_by(|one, next| one.0.height == next.0.height) {
            let (indexes, entries) = block.iter().map(|&(place, it)| (place.index, it)).unzip();
            let query = Query::Requests { height: block[0].0.height, indexes };
            self.begin_inquiry(shard, Topic::Content, entries, Request::Query(query));
        }
    }

    /// A watch waits at the leader, so it is not counted among the line's inquiries.
    fn watch_deliveries(&mut self, shard: ShardId, entries: Vec<Entry>) {
        let id = self.line_of(shard, Topic::Deliveries, entries[0]);
        self.inquiries.line(id).watched_at = self.now;
        let tickets = self.gather(&entries, Item::ticket);
        let leader = &self.shard(shard).leader;
        let (seat, watch) = (leader.seat, leader.watch(None, tickets));
        self.ask(shard, seat, Question::Read(watch), Purpose::Deliveries(entries));
    }

    pub(super) fn gather<T>(
        &mut self,
        entries: &[Entry],
        part: impl Fn(&Item, u8) -> Option<T>,
    ) -> Vec<T> {
        let mut part = |entry: &Entry| part(self.calls.get(entry.item)?, entry.leg);
        entries.iter().map(|entry| part(entry).expect("it had that when it was queued")).collect()
    }
}
