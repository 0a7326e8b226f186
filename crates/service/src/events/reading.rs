//! Reads a block's records beside the inputs that left them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_ledger::{
    AccountId, Amount, Block, CallKind, Deed, Delivery, HoldChange, Input, KeyedRequest,
    MainHeight, Nonce, Note, Order, OrderId, Outcome, Piece, Place, Receipt, Record, Screened,
    Stamp, Stay, StayEnd, Step, StepState, Transfer,
};

use super::{Alteration, Cause, Entry, Fact, Held, SECTION_BYTES, Section};
use crate::{first_leg, refund_claim};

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
    /// The nonce in the id of the hold that each account changes or ends next in this block.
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
            if let (&Record::Noted(Note::Expired(hold)), [earlier @ .., Record::Paid(back)]) =
                (record, before)
            {
                rest = earlier;
                let mut fact = Fact::Released(Transfer { nonce: hold.nonce, ..*back });
                self.note_hold(&mut fact)?;
                entries.push(self.entry(earlier.len(), fact, 0));
                continue;
            }
            if let Record::Stayed(stay) = record {
                let start = before.len().saturating_sub(stay.own(before).len());
                let own = &self.block.records[start..=before.len()];
                let (key, first, second_key) = (stay.id.key, first_leg(own), Some(Cause::PARTIAL));
                let (captured, metadata, step) = (None, Vec::new(), Some(0));
                let origin = Some(stay.id.origin);
                let cause =
                    Arc::new(Cause { key, second_key, first, captured, metadata, step, origin });
                entries.extend(self.stay(&cause, start, own).into_iter().rev());
                rest = &before[..start];
                continue;
            }
            let Record::Requested(requested) = record else {
                let fact = self.fact_of(record);
                entries.extend(fact.map(|fact| self.entry(before.len(), fact, 0)));
                continue;
            };
            let own = requested.outcome.records(before);
            rest = &before[..before.len().saturating_sub(own.len())];
            let request = requests.find(|request| request.id == requested.id)?;
            let first = entries.len();
            self.request(request, requested.outcome, (rest.len(), own), &mut entries)?;
            entries[first..].reverse();
            for entry in &mut entries[first..] {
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
            Record::Debited(transfer, _) => Fact::Sent(transfer),
            Record::Resolved(transfer, Delivery::Credited) => Fact::Credited(transfer),
            Record::Resolved(transfer, Delivery::Refunded) => Fact::Returned(transfer),
            Record::Received(_, _, Delivery::Returned(_) | Delivery::Forwarded(_))
            | Record::Resolved(_, Delivery::Returned(_) | Delivery::Forwarded(_))
            | Record::Stayed(_)
            | Record::HandedOver(..)
            | Record::Adopted(..)
            | Record::Noted(_)
            | Record::Lent(_)
            | Record::Requested(_) => return None,
        })
    }

    /// The entries of a travelling entry's stay, whose records begin at `start`, oldest first.
    fn stay(&self, cause: &Arc<Cause>, start: usize, records: &[Record]) -> Vec<Entry> {
        let Some((Record::Stayed(stay), own)) = records.split_last() else { return Vec::new() };
        let states = Vec::from_iter(stay.steps(own).map(|(state, _)| state));
        let leg_of = |state: &StepState| {
            state.leg().map(Transfer::leg).or_else(|| state.pending()?.asked_leg())
        };
        let legs_before = |step| states.iter().take(step).filter_map(leg_of).count() as u8;
        let entry = |(record, index): (&Record, usize)| {
            let (fact, step) = match *record {
                Record::Debited(it, _) | Record::Resolved(it, _) => {
                    let step = states.iter().position(|state| state.leg() == Some(&it));
                    (self.fact_of(record)?, step?)
                }
                Record::Stayed(Stay { id, end: StayEnd::Declined { step, why }, .. }) => {
                    let leg = states.get(usize::from(step)).and_then(leg_of);
                    (Fact::RequestDeclined(id.key.scope, leg, why), step.into())
                }
                Record::Stayed(Stay { arrival: None, .. }) => (Fact::SetOut, 0),
                _ => return None,
            };
            let cause = Some(at_step(cause, step as u8, None));
            Some(Entry { cause, ..self.entry(index, fact, legs_before(step)) })
        };
        records.iter().zip(start..).filter_map(entry).collect()
    }

    /// Adds the entries of a request whose `own` records begin at `start`, oldest first.
    fn request(
        &self,
        request: &KeyedRequest,
        outcome: Outcome,
        (start, own): (usize, &[Record]),
        entries: &mut Vec<Entry>,
    ) -> Option<()> {
        let (key, metadata) = (request.id, request.metadata.clone());
        let second_key =
            refund_claim(request).map(|(key, _)| key).filter(|&it| it != Cause::PARTIAL);
        let step = (request.digest.kind() == Some(CallKind::Entry)).then_some(0);
        let whole =
            Cause { key, second_key, first: None, captured: None, metadata, step, origin: None };
        if let Outcome::Declined { step, why } = outcome {
            let earlier_legs = request.steps.iter().take(step.into()).filter(|it| it.pays());
            let leg = request.steps.get(usize::from(step)).and_then(Step::asked_leg);
            let fact = Fact::RequestDeclined(key.scope, leg, why);
            let cause = Some(at_step(&Arc::new(whole), step, None));
            entries.push(Entry { cause, ..self.entry(start, fact, earlier_legs.count() as u8) });
            return Some(());
        }
        if request.steps.is_empty() {
            let cause = Some(Arc::new(whole));
            entries.push(Entry { cause, ..self.entry(start, Fact::KeyCancelled(key.scope), 0) });
            return Some(());
        }
        if let [.., Record::Stayed(stay)] = own {
            let cause =
                Arc::new(Cause { first: first_leg(own), origin: Some(stay.id.origin), ..whole });
            entries.extend(self.stay(&cause, start, own));
            return Some(());
        }

        let deed = Deed::of(&request.steps, own)?;
        let (legs, mut indexes) = (deed.legs(), start..);
        let whole = Arc::new(Cause { first: legs.first().map(|it| it.transfer.id()), ..whole });
        for (position, &(step, records)) in (0..=u8::MAX).zip(deed.steps()) {
            let change = HoldChange::of(step, records);
            let captured = legs.iter().find_map(|leg| {
                let draw = leg.drawn.filter(|it| [it.step, leg.step].contains(&position))?;
                Some((leg.transfer.payer, draw.hold))
            });
            let mut cause = at_step(&whole, position, captured);
            // Anybody can release a hold that has expired, and must not put words into its payer's event.
            if matches!(step, Step::Release(_)) && change.is_some_and(|it| it.payer != key.scope) {
                Arc::make_mut(&mut cause).metadata.clear();
            }
            let leg = legs.partition_point(|it| it.step < position) as u8;
            for (&record, index) in records.iter().zip(&mut indexes) {
                let Some(fact) = fact_of(step, change, record) else { continue };
                entries.push(Entry { cause: Some(cause.clone()), ..self.entry(index, fact, leg) });
            }
        }
        Some(())
    }

    /// No record of a new hold has its account's nonce. The hold's first change, or its end, takes that
    /// nonce, and until then it is the account's next.
    fn note_hold(&mut self, fact: &mut Fact) -> Option<()> {
        match fact {
            Fact::Released(transfer) => _ = self.hold_nonces.insert(transfer.payer, transfer.nonce),
            Fact::Adjusted(it) => _ = self.hold_nonces.insert(it.0.hold.payer, it.0.hold.nonce),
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

/// The cause of the records of one step of the `whole` request. Only an entry's steps are its caller's.
fn at_step(whole: &Arc<Cause>, step: u8, captured: Option<(AccountId, OrderId)>) -> Arc<Cause> {
    let step = whole.step.and(Some(step));
    if (step, captured) == (whole.step, whole.captured) {
        return whole.clone();
    }
    Arc::new(Cause { step, captured, ..Cause::clone(whole) })
}

/// What one of the records of `step` did. The opening of a hold's account is no news, and the two
/// payments of a `change` that a hold outlasts are one fact.
fn fact_of(step: Step, change: Option<HoldChange>, record: Record) -> Option<Fact> {
    if let (Some(change @ HoldChange { hold, after, .. }), Record::Paid(it)) = (change, record) {
        if it.payer == hold.payer {
            return (after == Amount::ZERO)
                .then_some(Fact::Released(Transfer { nonce: hold.nonce, ..it }));
        }
        if it.payee == hold.payer {
            return Some(Fact::Adjusted(Box::new((change, step.new_expiry()))));
        }
    }
    let changed =
        |how| if let Record::Changed(id) = record { Some(Fact::Changed(id, how)) } else { None };
    Some(match (step, record) {
        (_, Record::Paid(it)) if step.pays() => Fact::Paid(it),
        (_, Record::Sent(it, _)) => Fact::Sent(it),
        (_, Record::Lent(loan)) => Fact::Loan(loan),
        (Step::Hold { leg, expires }, Record::Paid(it)) => {
            let hold = OrderId { payer: it.payee, nonce: Nonce(0) };
            Fact::Held(Box::new(Held { leg, hold, expires }))
        }
        (Step::Limit { .. }, Record::Paid(it)) => Fact::Lent(it),
        (Step::Open { currency, .. } | Step::OpenChild { currency, .. }, _) => {
            Fact::Opened(record.opening()?, currency)
        }
        (Step::Limit { limit, .. } | Step::Min(_, limit), _) => changed(Alteration::Limit(limit))?,
        (Step::Rekey(_, owner), _) => changed(Alteration::Owner(owner))?,
        (Step::Freeze(_, is), _) => changed(Alteration::Frozen(is))?,
        (Step::RemoteDebits(_, is), _) => changed(Alteration::RemoteDebits(is))?,
        (Step::Max(_, max), _) => changed(Alteration::Max(max))?,
        (Step::Close(_, is), _) => changed(Alteration::Closed(is))?,
        (
            Step::Pay(_)
            | Step::Sweep { .. }
            | Step::Compute { .. }
            | Step::Convert { .. }
            | Step::Check { .. }
            | Step::Hold { .. }
            | Step::Release(_)
            | Step::Adjust { .. }
            | Step::Capture { .. },
            _,
        ) => return None,
    })
}
