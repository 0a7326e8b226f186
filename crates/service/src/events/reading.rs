//! Reads a block's records beside the inputs that left them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_ledger::{
    AccountId, Block, Delivery, Input, KeyedRequest, MainHeight, Nonce, Order, OrderId, Outcome,
    Piece, Place, Receipt, Record, Screened, Stamp, Step,
};

use super::{Alteration, Cause, Entry, Fact, Held, SECTION_BYTES, Section};

impl Section {
    /// The section of `block` that starts at its record `first`. It is `None` if the block's
    /// records do not follow from its inputs, which only damage can cause.
    pub fn of(block: &Block, anchored: MainHeight, first: u32) -> Option<Self> {
        let height = block.header.height();
        let mut entries = Reading::new(block).entries()?;
        entries.drain(..entries.partition_point(|entry| entry.index < first));

        let mut size_bytes = 0usize;
        let left_out = entries.iter().position(|entry| {
            let is_full = size_bytes >= SECTION_BYTES;
            size_bytes = size_bytes.saturating_add(entry.size_bytes());
            is_full
        });
        let next = match left_out {
            Some(count) => Place { height, index: entries[count].index },
            None => Place { height: height.next(), index: 0 },
        };
        entries.truncate(left_out.unwrap_or(entries.len()));
        Some(Self { anchored, start: Place { height, index: first }, next, entries })
    }
}

/// A walk through one block, from its last record to its first.
struct Reading<'a> {
    block: &'a Block,
    /// The nonces that owners cancelled. A batch takes its lane's nonce with the same record.
    cancelled: BTreeSet<OrderId>,
    /// The nonce of each hold's account before its next release in this block.
    hold_nonces: BTreeMap<AccountId, Nonce>,
}

impl<'a> Reading<'a> {
    fn new(block: &'a Block) -> Self {
        let mut cancelled = BTreeSet::new();
        for input in block.pieces.iter().flat_map(|piece| &piece.inputs) {
            if let Input::Orders(signed) = input {
                let cancels = signed.body.0.iter().filter(|it| matches!(it, Order::Cancel(_)));
                cancelled.extend(cancels.map(Order::id));
            }
        }
        Self { block, cancelled, hold_nonces: BTreeMap::new() }
    }

    /// Of the requests with one key that passed screening, only the last can have used it. An
    /// earlier one was void, and may be a stranger's.
    fn entries(mut self) -> Option<Vec<Entry>> {
        let batches = Vec::from_iter(self.block.pieces.iter().flat_map(Piece::batches));
        let mut requests = (batches.iter().rev())
            .flat_map(|batch| batch.signed.body.requests.iter().zip(&batch.screened).rev())
            .filter_map(|(request, verdict)| (*verdict == Screened::Passed).then_some(request));

        let (mut rest, mut entries) = (&self.block.records[..], Vec::new());
        while let Some((record, before)) = rest.split_last() {
            rest = before;
            let Record::Requested(requested) = record else {
                let fact = self.fact_of(record);
                entries.extend(fact.map(|fact| self.entry(before.len(), fact, 0)));
                continue;
            };
            let own = requested.outcome.records(before);
            rest = &before[..before.len().saturating_sub(own.len())];
            let request = requests.find(|request| request.id == requested.id)?;
            let first = entries.len();
            let cause =
                self.request(request, requested.outcome, (rest.len(), own), &mut entries)?;
            entries[first..].reverse();
            for entry in &mut entries[first..] {
                entry.cause = Some(cause.clone());
                self.note_hold(&mut entry.fact)?;
            }
        }
        entries.reverse();
        Some(entries)
    }

    fn entry(&self, index: usize, fact: Fact, leg: u8) -> Entry {
        let index = index as u32;
        Entry { index, time: Stamp::time_of(&self.block.stamps, index), fact, cause: None, leg }
    }

    /// What a record did that is no request's.
    fn fact_of(&self, record: &Record) -> Option<Fact> {
        Some(match *record {
            Record::Paid(transfer) => Fact::Paid(transfer),
            Record::Sent(transfer, _) => Fact::Sent(transfer),
            Record::Received(Receipt::Credit(transfer), _, Delivery::Credited) => {
                Fact::Credited(transfer)
            }
            Record::Received(receipt, _, Delivery::Credited | Delivery::Refunded) => {
                Fact::Returned(*receipt.transfer())
            }
            Record::Declined(transfer, why) => Fact::Declined(transfer, why),
            Record::Cancelled(id) => self.cancelled.contains(&id).then_some(Fact::Cancelled(id))?,
            Record::Opened(opening) | Record::OpenedIn(opening, _) => {
                Fact::Opened(opening, record.currency())
            }
            Record::Changed(officer) => Fact::Changed(officer, Alteration::Dismissed),
            Record::Issued(issuer, currency) => Fact::Issued(issuer, currency),
            Record::Received(_, _, Delivery::Returned(_) | Delivery::Forwarded(_))
            | Record::HandedOver(..)
            | Record::Adopted(..)
            | Record::Requested(_) => return None,
        })
    }

    /// Adds the entries of a request whose `own` records begin at `start`, oldest first.
    fn request(
        &self,
        request: &KeyedRequest,
        outcome: Outcome,
        (start, own): (usize, &[Record]),
        entries: &mut Vec<Entry>,
    ) -> Option<Arc<Cause>> {
        let (key, second_key, metadata) =
            (request.id, request.second_key, request.metadata.clone());
        let mut cause = Cause { key, second_key, first: None, released: None, metadata };
        let is_leg = |step: &&Step| step.payee().is_some();
        if let Outcome::Declined { step, why } = outcome {
            let earlier_legs = request.steps.iter().take(step.into()).filter(is_leg).count();
            let leg = match request.steps.get(usize::from(step)) {
                Some(&(Step::Pay(leg) | Step::Hold { leg, .. })) => Some(leg),
                _ => None,
            };
            let fact = Fact::RequestDeclined(key.scope, leg, why);
            entries.push(self.entry(start, fact, earlier_legs as u8));
            return Some(Arc::new(cause));
        }
        if request.steps.is_empty() {
            entries.push(self.entry(start, Fact::KeyCancelled(key.scope), 0));
        }

        let (mut records, mut next_leg, mut dead_ends) = (own, 0u8, DeadEnds::new());
        let mut steps = &request.steps[..];
        while let Some((step, later)) = steps.split_first() {
            let leg = next_leg;
            (steps, next_leg) = (later, leg.saturating_add(is_leg(&step).into()));
            let taken = facts_of(step, records);
            if matches!(step, Step::Sweep { .. })
                && !taken.as_ref().is_some_and(|(_, rest)| fit(later, rest, &mut dead_ends))
            {
                continue;
            }
            let (facts, rest) = taken?;
            let first = start.saturating_add(own.len().abs_diff(records.len()));
            for (index, fact) in (first..).zip(facts).filter_map(|(at, it)| Some((at, it?))) {
                match fact {
                    Fact::Paid(it) | Fact::Sent(it) => cause.first = cause.first.or(Some(it.id())),
                    Fact::Released(it) => {
                        cause.released = cause.released.or(Some((it.payee, it.id())))
                    }
                    _ => {}
                }
                entries.push(self.entry(index, fact, leg));
            }
            records = rest;
        }
        records.is_empty().then(|| Arc::new(cause))
    }

    /// No record of a new hold has its account's nonce. The release that ends the hold takes that
    /// nonce, and until then it is the account's next.
    fn note_hold(&mut self, fact: &mut Fact) -> Option<()> {
        match fact {
            Fact::Released(transfer) => _ = self.hold_nonces.insert(transfer.payer, transfer.nonce),
            Fact::Held(held) => {
                let account = held.hold.payer;
                let at_end = || Some(self.block.change(account)?.after.nonce);
                held.hold.nonce = self.hold_nonces.get(&account).copied().or_else(at_end)?;
            }
            _ => {}
        }
        Some(())
    }
}

/// The counts of steps and of records left, from which the rest of a request is known not to fit.
type DeadEnds = BTreeSet<(usize, usize)>;

/// Whether `steps` can have left just these records. A sweep of nothing leaves none, and a later
/// step's record can look like a sweep's, so only the rest of the request tells the two apart.
fn fit(steps: &[Step], records: &[Record], dead_ends: &mut DeadEnds) -> bool {
    let Some((step, later)) = steps.split_first() else { return records.is_empty() };
    let state = (steps.len(), records.len());
    let fits = !dead_ends.contains(&state)
        && (facts_of(step, records).is_some_and(|(_, rest)| fit(later, rest, dead_ends))
            || (matches!(step, Step::Sweep { .. }) && fit(later, records, dead_ends)));
    if !fits {
        dead_ends.insert(state);
    }
    fits
}

/// What each of the one or two records that `step` left did, and the records after those.
fn facts_of<'a>(step: &Step, records: &'a [Record]) -> Option<([Option<Fact>; 2], &'a [Record])> {
    let (&record, rest) = records.split_first()?;
    let payment = |it| if let Record::Paid(_) = record { Fact::Paid(it) } else { Fact::Sent(it) };
    let fact = match (*step, record) {
        (Step::Pay(leg), Record::Paid(it) | Record::Sent(it, _)) if leg.with(it.nonce) == it => {
            payment(it)
        }
        (Step::Sweep { payer, payee, reference, .. }, Record::Paid(it) | Record::Sent(it, _))
            if (it.payer, it.payee, it.reference) == (payer, payee, reference) =>
        {
            payment(it)
        }
        (Step::Hold { .. }, Record::Opened(_) | Record::OpenedIn(..)) => {
            let ([held, _], rest) = facts_of(step, rest)?;
            return Some(([None, held], rest));
        }
        (Step::Hold { leg, expires }, Record::Paid(transfer)) => {
            let hold = OrderId { payer: transfer.payee, nonce: Nonce(0) };
            Fact::Held(Box::new(Held { leg, hold, expires }))
        }
        (Step::Release(hold), Record::Paid(it)) if it.id() == hold => Fact::Released(it),
        (Step::Limit { .. }, Record::Paid(transfer)) => {
            let ([changed @ Some(Fact::Changed(..)), _], rest) = facts_of(step, rest)? else {
                return None;
            };
            return Some(([Some(Fact::Lent(transfer)), changed], rest));
        }
        (Step::Limit { limit, .. }, Record::Changed(id)) => {
            Fact::Changed(id, Alteration::Limit(limit))
        }
        (Step::Open { currency, .. }, Record::Opened(opening) | Record::OpenedIn(opening, _)) => {
            Fact::Opened(opening, currency)
        }
        (Step::Rekey(_, owner), Record::Changed(id)) => Fact::Changed(id, Alteration::Owner(owner)),
        (Step::Freeze(_, is), Record::Changed(id)) => Fact::Changed(id, Alteration::Frozen(is)),
        (Step::Close(_, is), Record::Changed(id)) => Fact::Changed(id, Alteration::Closed(is)),
        _ => return None,
    };
    Some(([Some(fact), None], rest))
}
