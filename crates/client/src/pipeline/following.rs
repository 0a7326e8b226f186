//! Orders whose nonces are used, from then until their last events.

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use kedge_api::{Outcome, Stage};
use kedge_ledger::{Height, ShardId, Transfer};
use kedge_service::{Answer, Recorded};
use rustc_hash::FxHashMap;

use super::{
    Event, EventKind, Job, Reports, Sink,
    lookup::{Lookup, may_pay_same_bill},
    watches::Watch,
};

/// Looking for missed deadlines goes through every order, so it is done no more often than this.
const SWEEP: Duration = Duration::from_millis(50);

pub(super) struct Following {
    shard: ShardId,
    /// Those that some other member or route will tell of, by id.
    orders: FxHashMap<u64, Followed>,
    next_id: u64,
    /// The word of the present stream alone, so that a lie does not outlast the member that told it.
    final_height: Height,
    unfinal: BTreeMap<Height, Unfinal>,
    /// Which committee acknowledged those. A rebuilt one gives their heights to other blocks.
    rebuilds: u64,
    /// Arrivals that came before their orders were known to be final, by id.
    early: FxHashMap<u64, Recorded>,
    /// No deadline is earlier, by more than [`SWEEP`].
    sweep_at: Option<Instant>,
    /// Receipts to be waited for at their destinations.
    pub(super) watches: Vec<Watch>,
    /// Orders whose answers are to be looked up at other members.
    pub(super) lookups: Vec<Lookup>,
}

/// The orders of one block that is not final.
#[derive(Default)]
struct Unfinal {
    /// Those that wait for nothing else. They can be millions, and are never looked for singly.
    last_stage: Vec<Run>,
    /// Those that also wait for a delivery.
    ids: Vec<u64>,
}

/// Neighbouring orders of one submission.
struct Run {
    sink: Sink,
    tag: u64,
    indices: Range<u32>,
    deadline: Instant,
}

/// One order. It borrows its sink until it has to be kept, which most are not.
struct Followed<S = Sink> {
    sink: S,
    tag: u64,
    index: u32,
    until: Stage,
    deadline: Instant,
    is_acknowledged: bool,
    /// What its receipt carries, if it waits for that. A rebuilt shard gives lost tickets to others.
    on_its_way: Option<Transfer>,
    final_at: Option<Instant>,
}

impl Unfinal {
    fn push_last_stage(&mut self, order: &Followed<impl Borrow<Sink>>) {
        let &Followed { tag, index, deadline, .. } = order;
        let sink = order.sink.borrow();
        let is_before = |run: &&mut Run| {
            (run.tag, run.indices.end, run.deadline) == (tag, index, deadline)
                && run.sink.same_channel(sink)
        };
        match self.last_stage.last_mut().filter(is_before) {
            Some(run) => run.indices.end += 1,
            None => {
                let indices = index..index + 1;
                self.last_stage.push(Run { sink: sink.clone(), tag, indices, deadline });
            }
        }
    }
}

impl<S: Borrow<Sink>> Followed<S> {
    fn report(&self, kind: EventKind, at: Instant, last: bool, reports: &mut Reports) {
        let event = Event { tag: self.tag, index: self.index, at, last, kind };
        reports.push(self.sink.borrow(), event);
    }

    fn into_owned(self) -> Followed {
        let Self { sink, tag, index, until, deadline, is_acknowledged, on_its_way, final_at } =
            self;
        let sink = sink.borrow().clone();
        Followed { sink, tag, index, until, deadline, is_acknowledged, on_its_way, final_at }
    }

    /// Reports it final, unless that has been done. Gives whether more is to come.
    fn finalize(&mut self, at: Instant, reports: &mut Reports) -> bool {
        if self.final_at.is_none() {
            self.final_at = Some(at);
            self.report(EventKind::Final, at, self.on_its_way.is_none(), reports);
        }
        self.on_its_way.is_some()
    }
}

impl Following {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            orders: FxHashMap::default(),
            next_id: 0,
            final_height: Height(0),
            unfinal: BTreeMap::new(),
            rebuilds: 0,
            early: FxHashMap::default(),
            sweep_at: None,
            watches: Vec::new(),
            lookups: Vec::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.unfinal.values().all(|block| block.last_stage.is_empty())
    }

    pub(super) fn final_height(&self) -> Height {
        self.final_height
    }

    /// The last block whose finality is waited for.
    pub(super) fn awaited(&self) -> Option<Height> {
        self.unfinal.keys().next_back().copied()
    }

    /// Takes on a submission, given one answer for each of its orders, except those that belong
    /// elsewhere.
    pub(super) fn start(&mut self, job: Job, answers: Vec<Answer>, at: Instant, out: &mut Reports) {
        let Job { submission, sink, .. } = &job;
        let salt = submission.orders.body.salt();
        for (index, &order) in job.open() {
            let followed = Followed {
                sink,
                tag: submission.tag,
                index: index as u32,
                until: submission.until,
                deadline: submission.deadline,
                is_acknowledged: false,
                on_its_way: None,
                final_at: None,
            };
            self.next_id += 1;
            match answers[index] {
                Answer::Elsewhere(_) => {}
                Answer::Conflict(it) if may_pay_same_bill(&order, &it) => {
                    followed.report(EventKind::Lookalike(it), at, true, out);
                }
                it @ Answer::Conflict(_) => self.taken(self.next_id, followed, it, at, out),
                Answer::Recorded(it) => {
                    self.taken(self.next_id, followed, Answer::to(&order, it), at, out);
                }
                Answer::Replayed(it) if salt.is_none() => {
                    self.taken(self.next_id, followed, Answer::to_repeat(&order, it), at, out);
                }
                Answer::Replayed(_) | Answer::Used => {
                    let (id, deadline) = (self.next_id, followed.deadline);
                    self.lookups.push(Lookup { id, order, salt, deadline });
                    self.keep(self.next_id, followed);
                }
            }
        }
    }

    /// Another member has said what took the nonce.
    pub(super) fn looked_up(&mut self, id: u64, answer: Answer, at: Instant, out: &mut Reports) {
        if let Some(followed) = self.orders.remove(&id) {
            self.taken(id, followed, answer, at, out);
        }
    }

    pub(super) fn end(&mut self, id: u64, kind: EventKind, at: Instant, out: &mut Reports) {
        if let Some(followed) = self.orders.remove(&id) {
            followed.report(kind, at, true, out);
        }
    }

    /// The stream says that the shard is final up to `height`. Gives whether that is news.
    pub(super) fn finalize(&mut self, height: Height, at: Instant, out: &mut Reports) -> bool {
        if height <= self.final_height {
            return false;
        }
        self.final_height = height;
        self.report_final(height, at, out);
        true
    }

    pub(super) fn rebuilds(&self) -> u64 {
        self.rebuilds
    }

    /// Takes the stream's word for which committee it is of. No order that another one acknowledged
    /// can be told to be final by its height.
    pub(super) fn set_rebuilds(&mut self, rebuilds: u64, at: Instant, out: &mut Reports) {
        if std::mem::replace(&mut self.rebuilds, rebuilds) == rebuilds {
            return;
        }
        for Unfinal { last_stage, .. } in std::mem::take(&mut self.unfinal).into_values() {
            for Run { sink, tag, indices, .. } in last_stage {
                let event = |index| Event { tag, index, at, last: true, kind: EventKind::Unknown };
                indices.for_each(|index| out.push(&sink, event(index)));
            }
        }
        for (_, it) in self.orders.extract_if(|_, it| it.final_at.is_none()) {
            it.report(EventKind::Unknown, at, true, out);
        }
        self.early.clear();
    }

    pub(super) fn stream_lost(&mut self) {
        self.final_height = Height(0);
    }

    /// Reports the orders that now wait for blocks up to `height`, and keeps nothing for later ones.
    pub(super) fn report_final(&mut self, height: Height, at: Instant, out: &mut Reports) {
        while let Some(block) = self.unfinal.first_entry().filter(|it| *it.key() <= height) {
            let Unfinal { last_stage, ids } = block.remove();
            for Run { sink, tag, indices, .. } in last_stage {
                out.push_finals(&sink, (tag, indices), at);
            }
            for id in ids {
                if self.orders.get_mut(&id).is_some_and(|it| !it.finalize(at, out)) {
                    self.orders.remove(&id);
                }
                if let Some(arrival) = self.early.remove(&id) {
                    self.delivered(id, arrival, at, out);
                }
            }
        }
    }

    /// A receipt with the order's ticket has arrived. It is the order's own only if that turns out to be
    /// final: a rebuilt shard can give both its nonce and its ticket to an identical transfer.
    pub(super) fn delivered(&mut self, id: u64, arrival: Recorded, at: Instant, out: &mut Reports) {
        let Some(followed) = self.orders.get_mut(&id) else { return };
        if arrival.record.received().copied() != followed.on_its_way {
            return self.end(id, EventKind::Unknown, at, out);
        }
        if followed.final_at.is_none() {
            self.early.insert(id, arrival);
            return;
        }
        if let Some((ticket, _)) = arrival.record.departure() {
            let deadline = followed.deadline;
            return self.watches.push(Watch { ticket, route: self.shard, id, deadline });
        }
        let kind = match Outcome::after(&arrival.record) {
            Outcome::Credited => EventKind::Credited(arrival),
            _ => EventKind::Returned(arrival),
        };
        followed.report(kind, followed.final_at.map_or(at, |it| it.max(at)), true, out);
        self.orders.remove(&id);
    }

    pub(super) fn tick(&mut self, now: Instant, out: &mut Reports) {
        if self.sweep_at.is_some_and(|sweep_at| sweep_at <= now) {
            for (_, it) in self.orders.extract_if(|_, it| it.deadline <= now) {
                let kind = if it.is_acknowledged { EventKind::Expired } else { EventKind::Unknown };
                it.report(kind, now, true, out);
            }
            self.early.retain(|id, _| self.orders.contains_key(id));
            let blocks = self.unfinal.values_mut();
            let late = blocks.flat_map(|it| it.last_stage.extract_if(.., |it| it.deadline <= now));
            for Run { sink, tag, indices, .. } in late {
                let kind = || EventKind::Expired;
                let event = |index| Event { tag, index, at: now, last: true, kind: kind() };
                indices.for_each(|index| out.push(&sink, event(index)));
            }
            let runs = self.unfinal.values().flat_map(|block| &block.last_stage);
            let by_id = self.orders.values().map(|it| it.deadline);
            let earliest = by_id.chain(runs.map(|run| run.deadline)).min();
            self.sweep_at = earliest.map(|deadline| deadline.max(now + SWEEP));
        }
        if self.is_empty() {
            self.unfinal.clear();
        }
    }

    fn taken(
        &mut self,
        id: u64,
        mut it: Followed<impl Borrow<Sink>>,
        answer: Answer,
        at: Instant,
        out: &mut Reports,
    ) {
        let (recorded, replayed) = match answer {
            Answer::Recorded(recorded) => (recorded, false),
            Answer::Replayed(recorded) => (recorded, true),
            Answer::Conflict(other) => return it.report(EventKind::Conflict(other), at, true, out),
            Answer::Used | Answer::Elsewhere(_) => {
                return it.report(EventKind::Unknown, at, true, out);
            }
        };
        let is_done = it.until == Stage::Acknowledged;
        it.is_acknowledged = true;
        it.report(EventKind::Acknowledged { recorded, replayed }, at, is_done, out);
        if is_done {
            return;
        }
        if let (Stage::Credited, Some((ticket, receipt))) = (it.until, recorded.record.departure())
        {
            it.on_its_way = Some(*receipt.transfer());
            self.watches.push(Watch { ticket, route: self.shard, id, deadline: it.deadline });
        }
        // A record on another shard is from before a hand-over, which was final before its adoption.
        if recorded.shard == self.shard
            && recorded.anchored.is_none()
            && recorded.place.height > self.final_height
        {
            self.sweep_by(it.deadline);
            let block = self.unfinal.entry(recorded.place.height).or_default();
            if it.on_its_way.is_none() {
                return block.push_last_stage(&it);
            }
            block.ids.push(id);
        } else if !it.finalize(at, out) {
            return;
        }
        self.keep(id, it);
    }

    fn keep(&mut self, id: u64, followed: Followed<impl Borrow<Sink>>) {
        self.sweep_by(followed.deadline);
        self.orders.insert(id, followed.into_owned());
    }

    fn sweep_by(&mut self, deadline: Instant) {
        self.sweep_at = Some(self.sweep_at.map_or(deadline, |sweep_at| sweep_at.min(deadline)));
    }
}

#[cfg(test)]
#[path = "following_tests.rs"]
mod tests;
