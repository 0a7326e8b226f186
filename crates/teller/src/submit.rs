//! Batching the requests whose keys are unused, and acting on what the leader makes of each.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_ledger::{
    KeyedRequest, MAX_BATCH, MAX_REQUESTS_BYTES, OrderId, Requests, Seen, ShardId, Step, Unused,
    encoded_length,
};
use kedge_service::{BatchAnswer, Fate, Refusal, Reply};

use crate::{
    Event, Failure, Kind, Part, Question, Response, Stage, Teller, Time, Unsigned, WaitFor,
    calls::ItemId,
    inquiry::Topic,
    lanes::{Lane, Route},
    limits::Limit,
    teller::Purpose,
};

/// The most of a custodian's lanes that carry batches to one shard at once.
const LANES_PER_SHARD: u32 = 8;
/// One slow batch must not keep the next ones further apart than this.
const MAX_SPREAD: Duration = Duration::from_millis(25);
/// A request that has waited this long since its lookup is looked up again. Members would skip it
/// after eight blocks, and its bucket may have moved.
const CLEARANCE_LIFETIME: Duration = Duration::from_secs(2);
/// A new leader can deal a slot that is taken. Past so many setbacks, the bucket is taken to be full.
const MAX_SLOT_RETRIES: u8 = 8;
/// Room for a batch's lane, height, signature and framing.
const ENVELOPE_BYTES: u64 = 256;

#[derive(Default)]
pub(crate) struct Outboxes(BTreeMap<Route, Outbox>);

#[derive(Default)]
struct Outbox {
    queue: VecDeque<ItemId>,
    in_flight: u32,
    /// When a batch that is not full may follow the last.
    next_batch: Time,
    round_trip: Duration,
}

/// A batch that has been sent.
pub(crate) struct Submission {
    route: Route,
    lane: Lane,
    items: Vec<ItemId>,
    length_bytes: u64,
}

/// A batch that has no lane yet.
#[derive(Default)]
struct Draft {
    seen: Option<Seen>,
    items: Vec<ItemId>,
    requests: Vec<KeyedRequest>,
    /// Whether a task ends with its acknowledgement.
    is_awaited: bool,
    length_bytes: u64,
}

impl Outboxes {
    /// Whether a full batch is waiting for one of the custodian's lanes.
    pub(crate) fn is_backed_up(&self, shard: ShardId, of_busy: bool) -> bool {
        self.0
            .get(&Route { shard, own: None, of_busy })
            .is_some_and(|it| it.queue.len() >= MAX_BATCH)
    }
}

impl Teller {
    /// Queues a request that has its clearance.
    pub(crate) fn post(&mut self, id: ItemId) {
        let Some(item) = self.calls.get(id) else { return };
        let (Some(key), Some(clearance)) = (item.work.key(), item.clearance) else { return };
        // Lanes are chosen by their homes. If late news has changed the scope's, the custodian would seem
        // to have none there, and the request would go by a lane with no rights.
        if self.homes[key.scope.bucket().index()] != clearance.seen.shard {
            return self.retry(Topic::Lookup, id.into());
        }
        let needs_rights = item.work.request().is_some_and(needs_rights);
        if self.lacks_its_premise(id, clearance.seen) {
            return self.calls.fail(id, Failure::Overtaken);
        }
        let payer = (key.scope, self.calls.is_busy(key.scope));
        match self.lanes.route(payer, needs_rights, clearance.seen.shard, &self.homes) {
            Some(route) => self.outboxes.0.entry(route).or_default().queue.push_back(id),
            None if needs_rights => self.calls.fail(id, Failure::NotAllowed(key.scope)),
            None => self.calls.fail(id, Failure::NotOwner(key.scope)),
        }
    }

    pub(crate) fn send_batches(&mut self) {
        let now = self.now;
        self.outboxes
            .0
            .retain(|_, it| !it.queue.is_empty() || it.in_flight > 0 || now < it.next_batch);
        let waiting = self.outboxes.0.iter().filter(|(_, outbox)| !outbox.queue.is_empty());
        for route in Vec::from_iter(waiting.map(|(&route, _)| route)) {
            while self.is_batch_due(route) && self.send_batch(route) {}
        }
    }

    fn is_busy(&self, route: Route) -> bool {
        route.of_busy || route.own.is_some_and(|payer| self.calls.is_busy(payer))
    }

    fn is_batch_due(&mut self, route: Route) -> bool {
        let Outbox { queue, in_flight, next_batch, .. } = &self.outboxes.0[&route];
        let lanes = if route.own.is_some() { 1 } else { LANES_PER_SHARD };
        if queue.is_empty() || *in_flight >= lanes {
            return false;
        }
        let opens_at = if queue.len() >= MAX_BATCH { Time::ZERO } else { *next_batch };
        let (now, is_busy, view) = (self.now, self.is_busy(route), self.shard(route.shard));
        if view.congestion.uplink.room_bytes(now).is_none() {
            return false;
        }
        let due = opens_at.max(view.leader.paused_until).max(view.congestion.opens_at(is_busy));
        if due > self.now {
            self.wake_by(due);
        }
        due <= self.now
    }

    /// Gives whether a batch was sent.
    fn send_batch(&mut self, route: Route) -> bool {
        let Some((lane, key)) = self.lanes.take(route, &self.homes, &mut self.random) else {
            let outbox = self.outboxes.0.entry(route).or_default();
            if outbox.in_flight == 0 {
                // The last lane has moved away, so these need another route.
                let stranded = std::mem::take(&mut outbox.queue);
                stranded.into_iter().for_each(|id| self.retry(Topic::Lookup, id.into()));
            }
            return false;
        };
        let Draft { seen: Some(seen), items, requests, is_awaited, length_bytes } =
            self.draft(route)
        else {
            self.lanes.keep(route, lane);
            return false;
        };
        self.counters.count(Event::Batches);
        // Lookups keep the cadence, and a batch follows each. This only gathers the stragglers.
        let gap = self.cadence(route.shard).batch_gap / 2;
        let outbox = self.outboxes.0.entry(route).or_default();
        // A distant shard would otherwise get a batch on each lane, and then none for a while.
        let spread = (outbox.round_trip / LANES_PER_SHARD).min(MAX_SPREAD);
        (outbox.in_flight, outbox.next_batch) = (outbox.in_flight + 1, self.now + gap.max(spread));
        let requests = Requests { lane: lane.next, seen, requests };
        // A busy route's next batch waits for this one's lane.
        let is_lazy = !is_awaited && route.own.is_none() && outbox.queue.is_empty();
        let (ledger, level, view) = (self.genesis.id(), self.level, self.shard(route.shard));
        view.ticks.has_batch = true;
        view.congestion.uplink.note_sent(length_bytes);
        let (seat, is_relayed) = (view.leader.seat, view.leader.is_relay());
        let batch = Box::new(Unsigned { ledger, level, requests, key, is_relayed, is_lazy });
        let purpose = Purpose::Submission(Submission { route, lane, items, length_bytes });
        self.ask(route.shard, seat, Question::Submit(batch), purpose);
        true
    }

    /// Takes as many requests as surely fit half a block, under the lowest of their heights.
    fn draft(&mut self, route: Route) -> Draft {
        let limits = self.genesis.limits;
        let is_busy = self.is_busy(route);
        let most_weight = self.shard(route.shard).congestion.most_weight(is_busy);
        let most_weight = most_weight.min(limits.block_operations / 2);
        let now = self.now;
        let room_bytes = self.shard(route.shard).congestion.uplink.room_bytes(now).unwrap_or(0);
        let most_bytes = MAX_REQUESTS_BYTES.min(limits.block_bytes / 2).min(room_bytes);
        let mut queue = std::mem::take(&mut self.outboxes.0.entry(route).or_default().queue);
        let (mut draft, mut weight, mut bytes) = (Draft::default(), 1, ENVELOPE_BYTES);
        draft.requests.reserve(queue.len().min(MAX_BATCH));
        while let Some(id) = queue.pop_front() {
            let (Some(request), Some(item)) = (self.request_to_sign(id), self.calls.get(id)) else {
                continue;
            };
            let clearance = item.clearance.expect("only cleared writes are posted");
            if clearance.at + CLEARANCE_LIFETIME < self.now {
                self.enqueue(Topic::Lookup, id.into());
                continue;
            }
            weight += request.weight() as u64;
            bytes += encoded_length(&request);
            let seen = draft.seen.unwrap_or(clearance.seen);
            let fits = weight <= most_weight && bytes <= most_bytes;
            if !draft.items.is_empty() && (!fits || seen.rebuilds != clearance.seen.rebuilds) {
                queue.push_front(id);
                break;
            }
            draft.seen = Some(Seen { height: seen.height.min(clearance.seen.height), ..seen });
            draft.requests.push(KeyedRequest { epoch: clearance.epoch, ..request });
            draft.items.push(id);
            draft.length_bytes = bytes;
            draft.is_awaited |= item.wait_for == WaitFor::Acknowledged;
            item.in_doubt += 1;
        }
        self.outboxes.0.entry(route).or_default().queue = queue;
        draft
    }

    pub(crate) fn handle_submitted(
        &mut self,
        shard: ShardId,
        Submission { route, lane, items, length_bytes }: Submission,
        took: Duration,
        response: Response,
    ) {
        let outbox = self.outboxes.0.entry(route).or_default();
        (outbox.in_flight, outbox.round_trip) = (outbox.in_flight - 1, took);
        let (now, is_lost) =
            (self.now, matches!(response, None | Some(Err(kedge_service::Failure::Unknown))));
        self.shard(shard).congestion.uplink.note_end(now, length_bytes, took, is_lost);
        let moved_on = |nonce| Lane { next: OrderId { nonce, ..lane.next }, is_known: true };
        match response {
            Some(Ok(Reply::Batch(BatchAnswer { next_nonce, ran: Some(ran) })))
                if ran.fates.len() == items.len() =>
            {
                self.shard(shard).obstacle = None;
                let cleared = self.calls.get(items[0]).and_then(|it| it.clearance);
                let waited = self.now.saturating_sub(cleared.map_or(self.now, |it| it.at) + took);
                self.stages.record((Stage::Batch, Part::Tick), waited, items.len());
                self.stages.record((Stage::Batch, Part::Answer), took, items.len());
                self.shard(shard).congestion.note_success();
                self.lanes.keep(route, moved_on(next_nonce));
                for (id, fate) in items.into_iter().zip(ran.fates) {
                    match fate {
                        Fate::Used { row, later, effects } => {
                            self.handle_executed(id, shard, (row, &later, effects), ran.replayed);
                        }
                        Fate::Unused(why) => self.handle_unused(id, shard, why),
                    }
                }
            }
            Some(Ok(Reply::Batch(BatchAnswer { next_nonce, ran: None }))) => {
                if lane.is_known {
                    self.counters.count(Event::LanesLost);
                    self.lanes.leave(route, moved_on(next_nonce));
                } else {
                    self.lanes.keep(route, moved_on(next_nonce));
                }
                self.note_no_effect(&items);
                self.send_again(route, items);
            }
            Some(Err(kedge_service::Failure::Refused(refusal))) => {
                self.note_no_effect(&items);
                self.handle_refusal(Submission { route, lane, items, length_bytes }, refusal);
            }
            _ => {
                self.counters.count(Event::BatchesUnknown);
                self.lanes.keep(route, Lane { is_known: false, ..lane });
                items.into_iter().for_each(|id| self.retry(Topic::Lookup, id.into()));
            }
        }
    }

    /// The refusal is about the lane, or the shard.
    fn handle_refusal(
        &mut self,
        Submission { route, lane, items, .. }: Submission,
        refusal: Refusal,
    ) {
        let now = self.now;
        self.shard(route.shard).note_refusal(refusal);
        let failure = match (refusal, route.own) {
            (Refusal::Elsewhere(_) | Refusal::Moving, _) => {
                if let Refusal::Elsewhere(home) = refusal {
                    self.set_home(lane.next.payer.bucket(), home.shard);
                }
                self.lanes.leave(route, lane);
                return items.into_iter().for_each(|id| self.retry(Topic::Lookup, id.into()));
            }
            (
                Refusal::NotLeader(_)
                | Refusal::NoMajority
                | Refusal::CatchingUp
                | Refusal::NeedsOperator,
                _,
            ) => None,
            (Refusal::NoSuchAccount(_), Some(payer)) => Some(Failure::NoSuchAccount(payer)),
            (Refusal::NotOwner(_), Some(payer)) => Some(Failure::NotOwner(payer)),
            (Refusal::NoSuchAccount(_) | Refusal::NotOwner(_), None) => {
                Some(Failure::BadLane(lane.next.payer))
            }
            _ => match refusal.retry_after() {
                Some(wait) => {
                    let is_busy = self.is_busy(route);
                    self.shard(route.shard).congestion.note_refusal(now, (refusal, wait), is_busy);
                    self.counters.count(Event::BatchesOverloaded);
                    None
                }
                None => Some(Failure::Refused(refusal)),
            },
        };
        match failure {
            Some(failure) => {
                self.lanes.leave(route, lane);
                items.into_iter().for_each(|id| self.refuse_unless_used(id, failure));
            }
            None => {
                self.lanes.keep(route, lane);
                self.send_again(route, items);
            }
        }
    }

    fn handle_unused(&mut self, id: ItemId, shard: ShardId, why: Unused) {
        let Some(item) = self.calls.get(id) else { return };
        item.in_doubt -= 1;
        let is_update = item.work.request().and_then(Kind::of) == Some(Kind::Update);
        let failure = match why {
            Unused::Repeated | Unused::Stale | Unused::Moved => {
                if let (Unused::Stale, Some(clearance)) = (why, item.clearance) {
                    self.shard(shard).ranking.demote(clearance.seat);
                }
                self.counters.count(Event::Skipped);
                return self.retry(Topic::Lookup, id.into());
            }
            Unused::NoSlot if item.retries < MAX_SLOT_RETRIES => {
                return self.retry(Topic::Lookup, id.into());
            }
            Unused::Busy => Failure::DestinationBusy,
            Unused::NoSuchAccount(account) => Failure::NoSuchAccount(account),
            Unused::NoSlot => Failure::Full(Limit::Slots),
            Unused::NameTaken => Failure::NameTaken,
            Unused::NotAllowed(account) if is_update => Failure::NotAllowed(account),
            Unused::NotAllowed(account) => Failure::NotOwner(account),
            Unused::OtherBucket(account) => Failure::NotAllowed(account),
            Unused::OtherCurrency => Failure::CurrencyNeeded,
            Unused::OtherLoan => Failure::LoanChanged,
            Unused::Hold(step, fault) => Failure::Hold(step, fault),
            Unused::TooLong => Failure::Refused(Refusal::TooLarge),
            Unused::NoDebts => Failure::Refused(Refusal::Unsupported),
            Unused::ZeroAmount => Failure::Refused(Refusal::ZeroAmount),
        };
        self.calls.fail(id, failure);
    }

    fn note_no_effect(&mut self, items: &[ItemId]) {
        for &id in items {
            if let Some(item) = self.calls.get(id) {
                item.in_doubt -= 1;
            }
        }
    }

    /// Their clearances still hold, so they need no new lookup.
    fn send_again(&mut self, route: Route, items: Vec<ItemId>) {
        let queue = &mut self.outboxes.0.entry(route).or_default().queue;
        items.into_iter().rev().for_each(|id| queue.push_front(id));
    }
}

fn needs_rights(request: &KeyedRequest) -> bool {
    let is_officers = |it: &Step| {
        matches!(
            it,
            Step::Open { .. } | Step::OpenChild { .. } | Step::Freeze(..) | Step::Close(..)
        )
    };
    request.steps.iter().any(|it| is_officers(it) || crate::task::needs_credit(it))
        || request.binds()
}
