//! The calls that are unanswered, and the room that they take.

use std::collections::VecDeque;

use kedge_ledger::{AccountId, Epoch, Home, KeyedRequest, MAX_SHARDS, ShardId};
use kedge_service::{HoldState, Mark, Reply};
use rustc_hash::FxHashMap;

use crate::{
    Answer, Content, Failure, Time, WaitFor,
    backlog::{ShardBacklog, Traffic, WINDOW},
    catalog::Payee,
    debits::Debits,
    dense::Slab,
    follow::Used,
    limits::{Limit, MAX_OPEN, MAX_PAYER_BACKLOG, MAX_READS, METADATA_UNIT_BYTES},
    lookup::Clearance,
    task::Work,
};

/// A payer with more legs than this in its backlog waits apart from the others.
const BUSY_PAYER_LEGS: usize = 64;

/// Matches [`Answers`] with their call. A later call has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId {
    number: u64,
    position: u32,
}

impl CallId {
    /// A small number that no other call has until this one's answers have been taken.
    pub fn position(self) -> usize {
        self.position as usize
    }
}

/// Names a task. Queues keep the ids of tasks that have timed out, and those then find nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ItemId {
    pub(crate) call: CallId,
    index: u32,
}

/// A task, and how far it has come.
#[derive(Debug)]
pub(crate) struct Item {
    pub(crate) work: Work,
    pub(crate) wait_for: WaitFor,
    /// The shard that it was admitted for.
    pub(crate) shard: ShardId,
    /// When it began the wait that it is in.
    pub(crate) since: Time,
    /// What the payer's present home said of the key.
    pub(crate) clearance: Option<Clearance>,
    /// The earlier home that is to be asked next.
    pub(crate) earlier: Option<Home>,
    /// For its key and its second key, the epoch before which every home has said that it is unused.
    pub(crate) retraced: [Epoch; 2],
    pub(crate) has_checked_payees: bool,
    /// Those that are looked for before it is sent.
    pub(crate) payees: Box<[Payee]>,
    /// Why it is refused, unless its key turns out to be used.
    pub(crate) refusal: Option<Box<Failure>>,
    /// How many of its legs are being asked about.
    pub(crate) asking: u8,
    pub(crate) retries: u8,
    /// How many batches with it may have been executed.
    pub(crate) in_doubt: u32,
    pub(crate) debits: Option<Box<Debits>>,
    /// Whether one member has said that its key's request is another.
    pub(crate) needs_witness: bool,
    pub(crate) used: Option<Used>,
    /// The line that it is in, until it is acknowledged.
    backlog: Option<Traffic>,
    /// Whether it counts towards [`MAX_READS`].
    pub(crate) is_read: bool,
    end: Option<End>,
}

#[derive(Debug)]
pub(crate) enum End {
    Reached,
    Unfinished,
    Answer(Box<Answer>),
    Hold(Box<HoldState>),
    Reply(Box<Reply>),
    Failed(Failure),
}

/// What came of a task. Only a procedure's tasks give more than an answer.
#[expect(clippy::large_enum_variant, reason = "nearly each is a payment's answer")]
pub(crate) enum Found {
    Answer(Answer),
    Hold(HoldState),
    Reply(Box<Reply>),
}

/// One [`Answer`] for each task of a call, in order. They are put together as they are taken, which
/// can be on another thread than the teller's.
#[derive(Debug)]
pub struct Answers(std::vec::IntoIter<Item>, Option<Mark>, Option<Time>);

/// One payer's payments that wait for their acknowledgement.
#[derive(Default)]
struct Backlog {
    payments: usize,
    legs: usize,
}

/// It is kept until its answers are taken.
struct OpenCall {
    number: u64,
    items: Vec<Item>,
    unanswered: usize,
    weight: usize,
    began: Time,
    /// How long it took until the last of its payments was acknowledged.
    acknowledged: Option<Time>,
    /// The procedure that made it.
    parent: Option<ItemId>,
}

#[derive(Default)]
struct OpenCalls(Slab<OpenCall>);

impl OpenCalls {
    fn get(&self, id: CallId) -> Option<&OpenCall> {
        self.0.get(id.position).filter(|it| it.number == id.number)
    }

    fn get_mut(&mut self, id: CallId) -> Option<&mut OpenCall> {
        self.0.get_mut(id.position).filter(|it| it.number == id.number)
    }
}

pub(crate) struct Calls {
    mark: Option<Mark>,
    open: OpenCalls,
    /// When each runs out of time, by its position. Nearly all are answered first, so they are not sorted.
    expiries: Vec<Time>,
    /// None of those is earlier than this.
    next_expiry: Time,
    answered: Vec<CallId>,
    resumable: VecDeque<(ItemId, CallId)>,
    newest: CallId,
    weight: usize,
    reads: usize,
    payer_backlogs: FxHashMap<AccountId, Backlog>,
    /// How many of those are [busy](Self::is_busy).
    busy_payers: usize,
    shard_backlogs: Vec<ShardBacklog>,
    now: Time,
    next_window: Time,
    next_refusal: Time,
}

impl Calls {
    pub(crate) fn new(mark: Option<Mark>) -> Self {
        Self {
            mark,
            open: OpenCalls::default(),
            expiries: Vec::new(),
            next_expiry: Time::MAX,
            answered: Vec::new(),
            resumable: VecDeque::new(),
            newest: CallId { number: 0, position: 0 },
            weight: 0,
            reads: 0,
            payer_backlogs: FxHashMap::default(),
            busy_payers: 0,
            shard_backlogs: vec![ShardBacklog::default(); MAX_SHARDS],
            now: Time::ZERO,
            next_window: WINDOW,
            next_refusal: Time::ZERO,
        }
    }

    pub(crate) fn note_time(&mut self, now: Time) {
        self.now = now;
        if now >= self.next_window {
            self.next_window = now + WINDOW;
            self.shard_backlogs.iter_mut().for_each(ShardBacklog::review);
        }
    }

    /// Refuses the newest payments that have yet to be sent, while their lines are too long.
    fn refuse_excess(&mut self, now: Time) {
        let is_long =
            |it: &ShardBacklog| it.has_excess(Traffic::Single) || it.has_excess(Traffic::Bulk);
        if now < self.next_refusal || !self.shard_backlogs.iter().any(is_long) {
            return;
        }
        // It goes through every call.
        self.next_refusal = now + WINDOW / 3;
        let callers_own = |position| {
            let open = self.open.0.get(position).filter(|it| it.parent.is_none())?;
            Some(CallId { number: open.number, position })
        };
        let mut calls = Vec::from_iter((0..self.expiries.len() as u32).filter_map(callers_own));
        calls.sort_unstable();
        for call in calls.into_iter().rev() {
            let is_excess = |id: &ItemId| {
                let item = &self.open.get(call).expect("it is open").items[id.index as usize];
                let backlog = &self.shard_backlogs[item.shard.index()];
                item.in_doubt == 0 && item.backlog.is_some_and(|it| backlog.has_excess(it))
            };
            for id in Vec::from_iter(self.tasks_of(call).filter(is_excess)) {
                self.fail(id, Failure::Full(Limit::ShardBacklog));
            }
        }
    }

    /// Opens a call that will be given so many `tasks`.
    pub(crate) fn begin(&mut self, tasks: usize, expires: Time, parent: Option<ItemId>) -> CallId {
        let (number, items) = (self.newest.number + 1, Vec::with_capacity(tasks));
        let (began, acknowledged) = (self.now, None);
        let open =
            OpenCall { number, items, unanswered: tasks, weight: 0, began, acknowledged, parent };
        let id = CallId { number, position: self.open.0.insert(open) };
        self.expiries.resize(self.expiries.len().max(id.position() + 1), Time::MAX);
        self.expiries[id.position()] = expires;
        (self.newest, self.next_expiry) = (id, self.next_expiry.min(expires));
        if tasks == 0 {
            self.close(id);
        }
        id
    }

    /// Adds a task to a call. If it is past a limit, the caller must [end](Self::end) it.
    pub(crate) fn add(
        &mut self,
        call: CallId,
        work: Work,
        wait_for: WaitFor,
        shard: ShardId,
        is_read: bool,
    ) -> (ItemId, Result<(), Limit>) {
        let request = work.request();
        let weight = request.map_or(1, weight_of);
        self.weight += weight;
        let backlog = request.map(|it| self.traffic_of(call, it.id.scope));
        let room = match request.zip(backlog) {
            Some((request, traffic)) => self.join_backlog(request, (shard, traffic), call),
            None if is_read => self.join_reads(),
            None if self.weight > MAX_OPEN => Err(Limit::Open),
            None => Ok(()),
        };
        let item = Item {
            wait_for: match work {
                // Only a write that depends on a transfer has a read wait for it.
                Work::ReadRecord(_) | Work::ReadOldKey { .. } if !is_read => wait_for,
                _ if work.is_write() => wait_for,
                _ => WaitFor::Acknowledged,
            },
            backlog,
            is_read,
            work,
            shard,
            since: self.now,
            clearance: None,
            earlier: None,
            has_checked_payees: false,
            payees: Box::default(),
            retraced: Default::default(),
            refusal: None,
            asking: 0,
            retries: 0,
            in_doubt: 0,
            debits: None,
            needs_witness: false,
            used: None,
            end: None,
        };
        let open = self.open.get_mut(call).expect("a call is open until all its tasks have ended");
        // What was refused must not keep others out while the rest of its call waits.
        if room.is_ok() {
            open.weight += weight;
        } else {
            self.weight -= weight;
        }
        open.items.push(item);
        (ItemId { call, index: open.items.len() as u32 - 1 }, room)
    }

    /// The last call that has begun.
    pub(crate) fn newest(&self) -> CallId {
        self.newest
    }

    /// The task, unless it has ended.
    pub(crate) fn get(&mut self, id: ItemId) -> Option<&mut Item> {
        let item = &mut self.open.get_mut(id.call)?.items[id.index as usize];
        item.end.is_none().then_some(item)
    }

    /// The procedure that a task is part of.
    pub(crate) fn parent_of(&self, id: ItemId) -> Option<ItemId> {
        self.open.get(id.call)?.parent
    }

    /// When the call of a task that has not ended runs out of time.
    pub(crate) fn expiry_of(&self, id: ItemId) -> Time {
        self.expiries[id.call.position()]
    }

    pub(crate) fn is_busy(&self, payer: AccountId) -> bool {
        self.busy_payers > 0 && self.payer_backlogs.get(&payer).is_some_and(Backlog::is_busy)
    }

    /// The task's key has an outcome.
    pub(crate) fn leave_backlog(&mut self, id: ItemId) {
        self.uncount(id, true);
    }

    fn uncount(&mut self, id: ItemId, is_acknowledged: bool) {
        let Some(open) = self.open.get_mut(id.call) else { return };
        let item = &mut open.items[id.index as usize];
        let Some(traffic) = item.backlog.take() else { return };
        if is_acknowledged {
            item.since = self.now;
            open.acknowledged = Some(self.now.saturating_sub(open.began));
        }
        let request = item.work.request().expect("it is a write");
        let (shard, payer, legs) = (item.shard, request.id.scope, request.steps.len());
        let weight = weight_of(request);
        self.shard_backlogs[shard.index()].leave(traffic, weight, is_acknowledged);
        let backlog = self.payer_backlogs.get_mut(&payer).expect("it was counted");
        backlog.payments -= 1;
        self.busy_payers -= usize::from(backlog.is_busy());
        backlog.legs -= legs;
        self.busy_payers += usize::from(backlog.is_busy());
        if backlog.payments == 0 {
            self.payer_backlogs.remove(&payer);
        }
    }

    pub(crate) fn fail(&mut self, id: ItemId, failure: Failure) {
        self.end(id, End::Failed(failure));
    }

    pub(crate) fn end(&mut self, id: ItemId, end: End) {
        self.uncount(id, false);
        let Some(open) = self.open.get_mut(id.call) else { return };
        let item = &mut open.items[id.index as usize];
        if item.end.is_some() {
            return;
        }
        item.end = Some(match end {
            // These say that another request has the key, so that no attempt can run.
            End::Failed(Failure::KeyReused | Failure::Overtaken) => end,
            // A caller who is told of a refusal may take it that this call has had no effect.
            End::Failed(_) if item.in_doubt > 0 => End::Failed(Failure::Unknown),
            end => end,
        });
        self.reads -= usize::from(item.is_read);
        open.unanswered -= 1;
        if open.unanswered == 0 {
            self.close(id.call);
        }
    }

    /// The calls whose time is up, oldest first. All their tasks must be ended. Payments that could not
    /// be sent in time are refused here.
    pub(crate) fn expired(&mut self, now: Time) -> Vec<CallId> {
        self.refuse_excess(now);
        let mut expired = Vec::new();
        if self.next_expiry <= now {
            self.next_expiry = Time::MAX;
            for (position, &expires) in (0..).zip(&self.expiries) {
                if expires > now {
                    self.next_expiry = self.next_expiry.min(expires);
                } else if let Some(open) = self.open.0.get(position) {
                    expired.push(CallId { number: open.number, position });
                }
            }
        }
        expired.sort_unstable();
        expired
    }

    pub(crate) fn tasks_of(&self, call: CallId) -> impl Iterator<Item = ItemId> + use<> {
        let count = self.open.get(call).map_or(0, |open| open.items.len() as u32);
        (0..count).map(move |index| ItemId { call, index })
    }

    /// A procedure whose call has been answered.
    pub(crate) fn next_resumable(&mut self) -> Option<(ItemId, Answers)> {
        self.resumable.pop_front().map(|(procedure, call)| (procedure, self.take_answers(call)))
    }

    pub(crate) fn has_resumable(&self) -> bool {
        !self.resumable.is_empty()
    }

    pub(crate) fn next_answered(&mut self) -> Option<(CallId, Answers)> {
        self.answered.pop().map(|call| (call, self.take_answers(call)))
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    /// Whether none of the first so many `shards` has more than a sixteenth of its room left.
    pub(crate) fn is_nearly_full(&self, shards: usize) -> bool {
        let mut backlogs = self.shard_backlogs.iter().take(shards);
        self.weight >= MAX_OPEN - MAX_OPEN / 16 || backlogs.all(ShardBacklog::is_nearly_full)
    }

    fn traffic_of(&self, call: CallId, payer: AccountId) -> Traffic {
        let is_large = |it: &OpenCall| it.items.capacity() > BUSY_PAYER_LEGS;
        let is_bulk = self.open.get(call).is_some_and(is_large) || self.is_busy(payer);
        if is_bulk { Traffic::Bulk } else { Traffic::Single }
    }

    fn join_backlog(
        &mut self,
        request: &KeyedRequest,
        (shard, traffic): (ShardId, Traffic),
        call: CallId,
    ) -> Result<(), Limit> {
        let of_payer = self.payer_backlogs.entry(request.id.scope).or_default();
        of_payer.payments += 1;
        self.busy_payers -= usize::from(of_payer.is_busy());
        of_payer.legs += request.steps.len();
        self.busy_payers += usize::from(of_payer.is_busy());
        let has_room = self.shard_backlogs[shard.index()].join(traffic, call, weight_of(request));
        if of_payer.payments.max(of_payer.legs) > MAX_PAYER_BACKLOG {
            return Err(Limit::PayerBacklog);
        }
        if !has_room {
            return Err(Limit::ShardBacklog);
        }
        if self.weight > MAX_OPEN {
            return Err(Limit::Open);
        }
        Ok(())
    }

    fn join_reads(&mut self) -> Result<(), Limit> {
        self.reads += 1;
        if self.reads > MAX_READS || self.weight > MAX_OPEN / 2 {
            return Err(Limit::Reads);
        }
        Ok(())
    }

    fn close(&mut self, id: CallId) {
        let open = self.open.get(id).expect("it is closed once");
        self.weight -= open.weight;
        self.expiries[id.position()] = Time::MAX;
        match open.parent {
            Some(procedure) => self.resumable.push_back((procedure, id)),
            None => self.answered.push(id),
        }
    }

    fn take_answers(&mut self, id: CallId) -> Answers {
        let open = self.open.0.remove(id.position).expect("they are taken once");
        Answers(open.items.into_iter(), self.mark, open.acknowledged)
    }
}

impl Backlog {
    fn is_busy(&self) -> bool {
        self.legs > BUSY_PAYER_LEGS
    }
}

/// What a write counts for, in the teller's room and in its shard's.
fn weight_of(request: &KeyedRequest) -> usize {
    request.steps.len().max(1) + request.metadata.len() / METADATA_UNIT_BYTES
}

impl Answers {
    /// How long it took until the last of the call's payments was acknowledged, if any was.
    pub fn acknowledged_after(&self) -> Option<Time> {
        self.2
    }

    /// The block of the transfer whose committee was rebuilt last.
    pub fn newest_committee(&self) -> Option<kedge_ledger::Seen> {
        let blocks = self.0.as_slice().iter().filter_map(|item| Some(item.used.as_ref()?.block()));
        blocks.max_by_key(|block| block.rebuilds)
    }

    /// The shard that wrote each transfer, and its payer's bucket.
    pub fn homes(&self) -> Vec<(kedge_ledger::ShardId, kedge_ledger::BucketId)> {
        let home = |item: &Item| Some((item.used.as_ref()?.block().shard, item.work.bucket()?));
        self.0.as_slice().iter().filter_map(home).collect()
    }

    /// The limit that the first task ran into, if every task ran into one.
    pub fn limit_on_all(&self) -> Option<Limit> {
        let limit = |item: &Item| match item.end {
            Some(End::Failed(Failure::Full(limit))) => Some(limit),
            _ => None,
        };
        let mut limits = self.0.as_slice().iter().map(limit);
        limits.next()?.filter(|_| limits.all(|it| it.is_some()))
    }

    pub(crate) fn may_have_written(&self) -> bool {
        self.0.as_slice().iter().any(|item| item.in_doubt > 0)
    }

    #[inline]
    pub(crate) fn next_found(&mut self) -> Option<Found> {
        let Item { work, used, end, .. } = self.0.next()?;
        let transfer = || {
            let asked = match work {
                Work::Write(it) => Some(Content::plain(it.steps, it.metadata)),
                _ => None,
            };
            used.expect("only a task with an outcome ends so").into_transfer(asked, self.1)
        };
        Some(match end.expect("a call is answered once all its tasks have ended") {
            End::Reached => Found::Answer(Answer::Transfer(transfer())),
            End::Unfinished => Found::Answer(Answer::Unfinished(transfer())),
            End::Answer(answer) => Found::Answer(*answer),
            End::Failed(failure) => Found::Answer(Answer::Failed(failure)),
            End::Hold(state) => Found::Hold(*state),
            End::Reply(reply) => Found::Reply(reply),
        })
    }
}

impl Iterator for Answers {
    type Item = Answer;

    fn next(&mut self) -> Option<Answer> {
        let Found::Answer(answer) = self.next_found()? else { unreachable!("it is a caller's") };
        Some(answer)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.0.size_hint()
    }
}
