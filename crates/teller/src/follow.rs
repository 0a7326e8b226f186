//! From a key's outcome to the answer: its content, its block's finality, and its receipts' arrivals.
//!
//! A rebuilt shard gives the tickets of its lost blocks to other payments. So an arrival shows only that
//! the ticket's block is final, and the ticket's source must say after that whose it is.

use std::collections::BTreeMap;

use kedge_ledger::{
    CallKind, Debit, Height, KeyUse, KeyedRequest, Leg, OrderId, Outcome, Place, Record, ScopedKey,
    Seen, ShardId, Step, Ticket,
};
use kedge_service::{Arrival, BulkReply, Effects, Executed, Mark, Recorded, Reply, first_leg};
use smallvec::SmallVec;

use crate::{
    Content, Event, Failure, Kind, LegStatus, Question, Response, Status, Teller, Time, Transfer,
    TransferId, WaitFor,
    calls::{End, Item, ItemId},
    inquiry::{Entry, Topic},
    journey::Journey,
    kind::are_alike,
    task::{Work, legs_of},
    teller::Purpose,
};

/// The outcome of a request with no steps, and of some others.
const NO_RECORDS: Outcome = Outcome::Done { records: 0 };

/// What is known of a request that has been executed.
#[derive(Debug)]
pub(crate) struct Used {
    id: TransferId,
    shard: ShardId,
    place: Place,
    pub(crate) outcome: Outcome,
    pub(crate) is_final: bool,
    /// Which of the shard's committees it was found in. A rebuilt one gives its place to another.
    rebuilds: u32,
    /// Whether one of its tickets was delivered before it was seen to be final.
    has_early_arrival: bool,
    replayed: bool,
    /// Whether nothing needs reading from its block, or that has been done.
    pub(crate) is_whole: bool,
    pub(crate) legs: SmallVec<[Whereabouts; 1]>,
    /// What its block says was asked for, if that is to be shown.
    pub(crate) content: Option<Box<Content>>,
    /// While it has one, its only leg stands for the whole entry.
    pub(crate) journey: Option<Box<Journey>>,
}

/// Where one leg's money is.
#[derive(Debug)]
pub(crate) enum Whereabouts {
    Sent(Ticket, Option<Box<Detour>>),
    /// Its ticket has been credited, and is its own if its block turns out to be final.
    Unconfirmed,
    Credited,
    Returned,
}

/// What is known of a leg that has been returned or forwarded.
#[derive(Debug)]
pub(crate) struct Detour {
    /// The debit's own ticket.
    first: Ticket,
    /// The ticket that its way ended at, when that was last followed.
    last: Option<Ticket>,
}

/// The tasks that wait for one shard's blocks to be final.
#[derive(Default)]
pub(crate) struct Unfinal {
    blocks: BTreeMap<Height, Vec<ItemId>>,
    /// The block of the newest watch, until that is answered.
    watched: Option<Height>,
    next_watch: Time,
    /// As the shard last told.
    rebuilds: u32,
}

impl Teller {
    /// A lookup has found the key used. Its row is enough for a cancellation, and for a single payment
    /// or a decline, if its digest is a full one. Anything else waits for the request in its block.
    pub(crate) fn handle_used_key(&mut self, id: ItemId, seen: Seen, row: KeyUse, is_final: bool) {
        let Some(item) = self.calls.get(id) else { return };
        let kind = row.digest.kind();
        let may_be_cancelled =
            row.outcome == NO_RECORDS && matches!(kind, None | Some(CallKind::Cancellation));
        if !may_be_cancelled && item.work.digest().is_some_and(|it| !are_alike(it, row.digest)) {
            return self.calls.fail(id, Failure::KeyReused);
        }
        let own_legs = item.work.request().map(|it| it.steps.len()).filter(|&legs| legs > 0);
        let is_brief = matches!(item.work, Work::ReadKey { with_content: false, .. });
        let is_payment = kind == Some(CallKind::Payment) && (own_legs.is_some() || is_brief);
        let is_split = matches!(row.outcome, Outcome::Done { records: 2.. });
        // No other update leaves no record. Whoever writes a notice again needs only its place.
        let is_own_notice = (row.outcome, kind) == (NO_RECORDS, Some(CallKind::Update))
            && item.work.digest() == Some(row.digest);
        let is_whole =
            (is_payment && !is_split) || (may_be_cancelled && kind.is_some()) || is_own_notice;

        let (key, replayed) = (item.work.key().expect("it was looked up"), item.work.is_write());
        let used = Used::new(key, seen.shard, row, &[]);
        item.used = Some(Used { is_final, rebuilds: seen.rebuilds, replayed, is_whole, ..used });
        self.counters.add(Event::Replays, replayed.into());
        self.calls.leave_backlog(id);
        if is_whole {
            return self.catch_up(id);
        }
        if let Some(legs) = own_legs.filter(|_| is_payment) {
            self.fall_back_on_debits(id, row, legs);
        }
        self.enqueue(Topic::Content, id.into());
    }

    /// Takes the debits of all of a resent split's legs, in place of its block.
    pub(crate) fn handle_debits(&mut self, id: ItemId, debits: &[Debit]) {
        let Some(Item { used: Some(used), .. }) = self.calls.get(id) else { return };
        used.legs = debits.iter().map(|it| Whereabouts::leaving(used.shard, it)).collect();
        used.is_whole = true;
        self.catch_up(id);
    }

    /// This teller's batch has used the key. It is `replayed` if another teller had sent the very same.
    pub(crate) fn handle_executed(
        &mut self,
        id: ItemId,
        shard: ShardId,
        (row, later, effects): (KeyUse, &[Debit], Option<Box<Effects>>),
        replayed: bool,
    ) {
        let Some(item) = self.calls.get(id) else { return };
        let request = item.work.request().expect("it was sent");
        let rebuilds = item.clearance.map_or(0, |it| it.seen.rebuilds);
        let mut used = Used { rebuilds, replayed, ..Used::new(request.id, shard, row, later) };
        if Kind::of(request).is_some() {
            let effects = effects.map_or_else(|| used.effects_of(request, row, later), |it| *it);
            used.set_content(request.clone(), effects);
        }
        item.used = Some(used);
        self.calls.leave_backlog(id);
        self.pursue(id);
    }

    /// Begins to read the transfer of a record that has just been found.
    pub(crate) fn read_record(&mut self, id: ItemId) {
        let Some(Item { work: Work::ReadRecord(recorded), used, .. }) = self.calls.get(id) else {
            return;
        };
        let rebuilds = self.shards.of(recorded.shard).unfinal.rebuilds;
        *used = Used::of_order(recorded).map(|it| Used { rebuilds, is_whole: false, ..it });
        match (recorded.shard, recorded.request.take()) {
            (shard, Some(request)) => self.handle_content(shard, id, request),
            (_, None) => self.enqueue(Topic::Content, id.into()),
        }
    }

    /// Takes what a block holds of a request. A payment by nonce belongs to none.
    pub(crate) fn handle_content(
        &mut self,
        shard: ShardId,
        id: ItemId,
        executed: Option<Executed>,
    ) {
        let Some(item) = self.calls.get(id) else { return };
        if item.used.as_ref().is_some_and(|used| used.journey.is_some()) {
            return self.handle_stay(id, executed);
        }
        let mut used = match (executed, &item.work) {
            (Some(it), Work::ReadRecord(lost))
                // A later stay of an entry has no request.
                if !it.records.contains(&lost.record) || it.request.steps.is_empty() && matches!(lost.record, Record::Debited(..)) => {
                return self.calls.fail(id, Failure::NotFound);
            }
            (Some(it), work)
                if work.key().is_none_or(|key| it.request.keys().any(|it| it == key)) =>
            {
                Used::of_request(shard, it)
            }
            (None, Work::ReadRecord(recorded)) => match Used::of_order(recorded) {
                Some(used) => used,
                None => return self.calls.fail(id, Failure::NotFound),
            },
            _ => return self.retry(Topic::Content, id.into()),
        };
        if let Some(known) = &item.used {
            used.rebuilds = known.rebuilds;
            (used.is_final, used.replayed) = (used.is_final || known.is_final, known.replayed);
        }
        let is_brief = matches!(item.work, Work::ReadKey { with_content: false, .. });
        used.content.take_if(|content| is_brief && content.kind().is_none());
        item.used = Some(used);
        self.catch_up(id);
    }

    /// Asks what has become of an earlier request's receipts so far.
    pub(crate) fn catch_up(&mut self, id: ItemId) {
        if !self.ask_about_receipts(id, Self::check_arrival) {
            self.pursue(id);
        }
    }

    /// Answers the task, or has it wait for what it lacks.
    fn pursue(&mut self, id: ItemId) {
        let Some(item @ Item { used: Some(used), .. }) = self.calls.get(id).map(|it| &*it) else {
            return;
        };
        if item.has_reached() && !used.has_early_arrival {
            self.calls.end(id, End::Reached);
        } else if used.is_final {
            self.ask_about_receipts(id, Self::await_arrival);
        } else {
            // No receipt is delivered before its block is final, so none is watched for until then.
            let unfinal = &mut self.shards.of(used.shard).unfinal;
            unfinal.blocks.entry(used.place.height).or_default().push(id);
        }
    }

    /// Gives whether any leg is in flight.
    fn ask_about_receipts(&mut self, id: ItemId, ask: fn(&mut Self, Entry, Ticket)) -> bool {
        let Some(item) = self.calls.get(id) else { return false };
        let legs = 0..item.used.as_ref().map_or(0, |used| used.legs.len() as u8);
        let sent =
            SmallVec::<[_; 2]>::from_iter(legs.filter_map(|leg| Some((leg, item.ticket(leg)?))));
        (item.asking, item.retries) = (sent.len() as u8, 0);
        sent.iter().for_each(|&(leg, ticket)| ask(self, Entry { item: id, leg }, ticket));
        !sent.is_empty()
    }

    pub(crate) fn watch_finality(&mut self) {
        for shard in self.shards.select(|view| view.unfinal.needs_watch()) {
            let (now, view) = (self.now, self.shard(shard));
            let due = view.leader.paused_until.max(view.unfinal.next_watch);
            if due > now {
                self.wake_by(due);
                continue;
            }
            let (seat, height) = (view.leader.seat, view.unfinal.blocks.keys().next().copied());
            let next_watch = now + view.leader.watch_gap();
            (view.unfinal.watched, view.unfinal.next_watch) = (height, next_watch);
            let watch = view.leader.watch(height, Vec::new());
            self.ask(shard, seat, Question::Read(watch), Purpose::Finality(height));
        }
    }

    pub(crate) fn handle_finality(
        &mut self,
        shard: ShardId,
        watched: Option<Height>,
        response: Response,
    ) {
        let unfinal = &mut self.shards.of(shard).unfinal;
        let mut final_height = None;
        if let Some(Ok(Reply::Bulk(BulkReply::Progress {
            final_height: height, rebuilds, ..
        }))) = response
        {
            (final_height, unfinal.rebuilds) = (Some(height), rebuilds);
        }
        let rebuilds = unfinal.rebuilds;
        unfinal.watched.take_if(|it| Some(*it) == watched);
        let over = unfinal.blocks.extract_if(.., |&height, ids| {
            Some(height) <= final_height || ids.iter().rev().all(|&id| self.calls.get(id).is_none())
        });
        for id in Vec::from_iter(over).into_iter().flat_map(|(_, ids)| ids) {
            let Some(Item { used: Some(used), work, .. }) = self.calls.get(id) else { continue };
            if used.rebuilds == rebuilds {
                used.is_final = true;
                let has_arrival = std::mem::take(&mut used.has_early_arrival);
                for leg in used.legs.iter_mut().filter(|it| matches!(it, Whereabouts::Unconfirmed))
                {
                    *leg = Whereabouts::Credited;
                }
                if has_arrival { self.catch_up(id) } else { self.pursue(id) }
            } else {
                let why =
                    if work.is_write() { Failure::Unknown } else { Failure::Unavailable(None) };
                self.calls.fail(id, why);
            }
        }
    }

    pub(crate) fn handle_deliveries(&mut self, entries: Vec<Entry>, response: Response) {
        match response {
            Some(Ok(Reply::Bulk(BulkReply::Progress { arrivals, .. })))
                if arrivals.len() == entries.len() =>
            {
                for (entry, arrival) in entries.into_iter().zip(arrivals) {
                    match arrival {
                        Arrival::Pending => self.enqueue(Topic::Deliveries, entry),
                        // A watch looks only in memory.
                        Arrival::Archived => self.enqueue(Topic::Archived, entry),
                        arrival => self.handle_arrival(entry, arrival),
                    }
                }
            }
            _ => entries.into_iter().for_each(|entry| self.retry(Topic::Deliveries, entry)),
        }
    }

    pub(crate) fn handle_recalled(&mut self, entry: Entry, found: Option<Recorded>) {
        if self.calls.get(entry.item).and_then(|it| it.used.as_ref()?.journey.as_ref()).is_some() {
            return self.handle_stay_found(entry.item, found);
        }
        match found.and_then(|recorded| Arrival::of(&recorded.record)) {
            Some(arrival) => self.handle_arrival(entry, arrival),
            None => self.retry(Topic::Arrivals, entry),
        }
    }

    pub(crate) fn handle_arrival(&mut self, entry: Entry, arrival: Arrival) {
        let Some(Item { used: Some(used), asking, .. }) = self.calls.get(entry.item) else {
            return;
        };
        let leg = &mut used.legs[usize::from(entry.leg)];
        let Whereabouts::Sent(ticket, detour) = leg else { unreachable!("it was asked about") };
        match (arrival, detour) {
            (Arrival::Pending, _) => {}
            _ if !used.is_final => {
                used.has_early_arrival = true;
                if arrival == Arrival::Credited && used.journey.is_none() {
                    *leg = Whereabouts::Unconfirmed;
                }
            }
            _ if used.journey.is_some() => return self.enqueue(Topic::Recall, entry),
            (Arrival::Archived, _) => return self.enqueue(Topic::Recall, entry),
            (Arrival::Onward(next), detour) => {
                let first = std::mem::replace(ticket, next);
                detour.get_or_insert_with(|| Box::new(Detour { first, last: None }));
                return self.enqueue(Topic::Arrivals, entry);
            }
            // The end is this leg's if its way still leads there.
            (_, Some(detour)) if detour.last != Some(*ticket) => {
                detour.last = Some(std::mem::replace(ticket, detour.first));
                return self.enqueue(Topic::Arrivals, entry);
            }
            (Arrival::Credited, _) => *leg = Whereabouts::Credited,
            (Arrival::Returned, _) => *leg = Whereabouts::Returned,
        }
        *asking -= 1;
        if *asking == 0 {
            self.pursue(entry.item);
        }
    }
}

impl Unfinal {
    /// A status check may ask about an earlier block than the one that a watch is waiting for.
    fn needs_watch(&self) -> bool {
        self.blocks.keys().next().is_some_and(|&first| self.watched.is_none_or(|it| first < it))
    }
}

impl Item {
    /// Whether its outcome has come as far as it waits for.
    pub(crate) fn has_reached(&self) -> bool {
        let Some(used) = &self.used else { return false };
        let is_credited = !used
            .legs
            .iter()
            .any(|leg| matches!(leg, Whereabouts::Sent(..) | Whereabouts::Unconfirmed));
        match self.wait_for {
            WaitFor::Acknowledged => true,
            WaitFor::Final => used.is_final && used.journey.is_none(),
            WaitFor::Credited => is_credited,
            WaitFor::Settled => used.is_final && is_credited,
        }
    }

    /// Whether a leg that it would show in flight may have arrived before it was asked about.
    pub(crate) fn may_be_behind(&self) -> bool {
        self.asking > 0 || self.used.as_ref().is_some_and(|used| used.has_early_arrival)
    }

    /// The receipt that carries this leg's money, if it is in flight.
    pub(crate) fn ticket(&self, leg: u8) -> Option<Ticket> {
        match self.used.as_ref()?.legs.get(usize::from(leg))? {
            Whereabouts::Sent(ticket, _) => Some(*ticket),
            _ => None,
        }
    }

    /// Whether this leg's money is being followed beyond its first receipt.
    pub(crate) fn is_on_detour(&self, leg: u8) -> bool {
        let leg = self.used.as_ref().and_then(|used| used.legs.get(usize::from(leg)));
        matches!(leg, Some(Whereabouts::Sent(_, Some(_))))
    }

    /// Where one of its records is.
    pub(crate) fn place(&self) -> Option<(ShardId, Place)> {
        if let Some(stay) = self.used.as_ref().and_then(|it| it.journey.as_ref()?.arrived) {
            return Some((stay.shard, stay.place));
        }
        match &self.work {
            Work::ReadRecord(recorded) => Some((recorded.shard, recorded.place)),
            _ => self.used.as_ref().map(|used| (used.shard, used.place)),
        }
    }
}

impl Whereabouts {
    fn leaving(source: ShardId, debit: &Debit) -> Self {
        let ticket = |(destination, sequence)| Ticket { source, destination, sequence };
        debit.sent.map_or(Self::Credited, |sent| Self::Sent(ticket(sent), None))
    }

    fn after(record: &Record) -> Self {
        record.departure().map_or(Self::Credited, |(ticket, _)| Self::Sent(ticket, None))
    }
}

impl Used {
    fn new(key: ScopedKey, shard: ShardId, row: KeyUse, later: &[Debit]) -> Self {
        let first = row.first.map(|debit| OrderId { payer: key.scope, nonce: debit.nonce });
        Self {
            id: first.map_or(TransferId::Key(key), TransferId::Nonce),
            shard,
            place: row.place,
            outcome: row.outcome,
            is_final: false,
            has_early_arrival: false,
            rebuilds: 0,
            replayed: false,
            is_whole: true,
            legs: row.first.iter().chain(later).map(|it| Whereabouts::leaving(shard, it)).collect(),
            content: None,
            journey: None,
        }
    }

    fn of_request(shard: ShardId, executed: Executed) -> Self {
        let Executed { request, outcome, place, records, made, anchored, .. } = executed;
        let row = KeyUse { digest: request.digest, outcome, place, first: None };
        let mut used =
            Self { is_final: anchored.is_some(), ..Self::new(request.id, shard, row, &[]) };
        used.set_content(request, Effects { records, made });
        used
    }

    fn set_content(&mut self, request: KeyedRequest, effects: Effects) {
        let key = request.id;
        let (content, payments) = Content::of(request, effects);
        let (first, otherwise) = match content.records() {
            all @ [.., Record::Stayed(stay)] => (first_leg(all), TransferId::Entry(stay.id)),
            _ => (payments.first().and_then(Record::order).map(|it| it.id()), TransferId::Key(key)),
        };
        self.id = first.map_or(otherwise, TransferId::Nonce);
        self.legs = payments.iter().map(Whereabouts::after).collect();
        self.pass(content.records());
        self.content = Some(Box::new(content));
    }

    /// The records of a request that only pays, for which a leader gives just the debits.
    fn effects_of(&self, request: &KeyedRequest, row: KeyUse, later: &[Debit]) -> Effects {
        let debits = row.first.iter().chain(later).zip(&self.legs);
        let record = |(leg, (debit, whereabouts)): (&Leg, (&Debit, &Whereabouts))| match whereabouts
        {
            Whereabouts::Sent(ticket, _) => Record::Sent(leg.with(debit.nonce), *ticket),
            _ => Record::Paid(leg.with(debit.nonce)),
        };
        Effects { records: legs_of(&request.steps).zip(debits).map(record).collect(), made: None }
    }

    /// A payment by nonce, or the arrival of any payment, as a transfer of one leg.
    fn of_order(&Recorded { record, shard, place, anchored, .. }: &Recorded) -> Option<Self> {
        let (transfer, outcome) = match record {
            Record::Paid(it) | Record::Sent(it, _) => (it, Outcome::Done { records: 1 }),
            Record::Received(receipt, ..) => (*receipt.transfer(), Outcome::Done { records: 1 }),
            Record::Declined(it, why) => (it, Outcome::Declined { step: 0, why }),
            _ => return None,
        };
        let kedge_ledger::Transfer { payer, payee, currency, amount, reference, .. } = transfer;
        let steps = [Step::Pay(Leg { payer, payee, currency, amount, reference })];
        Some(Self {
            id: TransferId::Nonce(transfer.id()),
            shard,
            place,
            outcome,
            is_final: anchored.is_some(),
            has_early_arrival: false,
            rebuilds: 0,
            replayed: false,
            is_whole: true,
            legs: matches!(outcome, Outcome::Done { .. })
                .then(|| Whereabouts::after(&record))
                .into_iter()
                .collect(),
            content: Some(Box::new(Content::plain(steps.into(), Vec::new()))),
            journey: None,
        })
    }

    pub(crate) fn block(&self) -> Seen {
        Seen { shard: self.shard, rebuilds: self.rebuilds, height: self.place.height }
    }

    /// The answer, given what the task itself `asked` for.
    pub(crate) fn into_transfer(self, asked: Option<Content>, mark: Option<Mark>) -> Transfer {
        let mut legs = SmallVec::from_iter(self.legs.iter().map(|leg| match leg {
            Whereabouts::Sent(..) | Whereabouts::Unconfirmed => LegStatus::InFlight,
            Whereabouts::Credited => LegStatus::Credited,
            Whereabouts::Returned => LegStatus::Returned,
        }));
        let block = self.block();
        let content = self.content.map(|it| *it).or(asked);
        if self.journey.is_some() {
            let debited = content.iter().flat_map(Content::ids_of_legs);
            legs = debited.map(|_| LegStatus::InFlight).collect();
        }
        let status = match (self.outcome, content.as_ref().and_then(Content::kind)) {
            _ if self.journey.is_some() => Status::InFlight,
            (Outcome::Done { .. }, Some(kind)) if !kind.pays() && legs.is_empty() => Status::Done,
            (Outcome::Done { .. }, Some(_)) if legs.is_empty() => Status::Credited,
            (Outcome::Done { .. }, _) => match Status::of(&legs) {
                Status::Returned if content.as_ref().is_some_and(Content::outlasts_returns) => {
                    Status::PartlyReturned
                }
                status => status,
            },
            (Outcome::Declined { step, why }, _) => {
                let leg = content.as_ref().map_or(step, |content| content.legs_before(step));
                Status::Declined { leg, reason: why }
            }
        };
        let content = content.filter(|_| status != Status::Cancelled);
        let Self { id, replayed, .. } = self;
        let is_final = self.is_final && self.journey.is_none();
        Transfer {
            id,
            mark,
            block,
            refunded_block: None,
            status,
            is_final,
            replayed,
            legs,
            content,
        }
    }
}
