//! Which entries have been synced where, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_committee::{Entry, LogIndex, Position, Term};
use kedge_ledger::{
    Account, AccountId, Anchor, BucketId, Epoch, Format, Hash, Height, Input, Leg, MAJORITY,
    NodeId, Note, Order, OrderId, Record, ScopedKey, Sequence, ShardId, Stay, Step, Ticket,
    Timestamp,
};
use kedge_service::{Recorded, Request};

use super::{Anchors, Check, Question, broken, require};
use crate::{liars, world::Committee};

#[cfg(test)]
mod tests;

const NO_REFERENCE: [u8; 16] = [0; 16];

/// Something that an entry can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    /// An order that pays nothing, or a batch, which takes its lane's nonce.
    Cancellation(OrderId),
    /// A payment by nonce, with its reference.
    Payment(OrderId, [u8; 16]),
    Key(ScopedKey),
    /// A step's payment, which has no nonce until it runs. One into a hold has no payee until then either.
    Leg {
        payer: AccountId,
        payee: Option<AccountId>,
        reference: [u8; 16],
    },
    Opening(AccountId),
    /// The end of a hold, which takes this nonce.
    Release(OrderId),
    /// The expiry or a change of whichever hold this account keeps.
    Changing(AccountId),
    /// A payment whose amount is worked out.
    Computation,
    /// A change of an account's owner or terms.
    Touch(AccountId),
    /// Any entry that arrives, or may set out.
    Travel,
    Receipt(Ticket),
    Header(Hash),
    /// The move that begins this epoch.
    Move(BucketId, Epoch),
}

#[derive(Default)]
struct Copies {
    payload: Option<Bytes>,
    /// The time of a piece. Its records have the same, unless the shard's time was later already.
    time: Option<Timestamp>,
    /// All that have ever synced it. That some have since lost their disks is not their fault.
    holders: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(super) struct Logs {
    entries: BTreeMap<(Committee, Position), Copies>,
    /// The term of the entry at each index in each election, which has only one winner.
    terms: BTreeMap<(Committee, u64, LogIndex), Term>,
    positions: BTreeMap<(Committee, Item), Vec<Position>>,
    /// Each time that an entry has given.
    times: BTreeSet<(Committee, Timestamp)>,
    /// The times of the entries that have been on a majority of disks.
    durable_times: BTreeSet<(Committee, Timestamp)>,
    /// How far each receipt's source was anchored when the receipt first got into any log.
    pub(super) source_heights: BTreeMap<Ticket, Height>,
}

impl Logs {
    #[cfg(test)]
    pub(super) fn forget_elections(&mut self) {
        self.terms.clear();
    }

    /// Gives the anchors in the entry, the first time that it is seen.
    pub(super) fn synced(
        &mut self,
        node: NodeId,
        entry: &Entry,
        anchors: &Anchors,
    ) -> Check<Vec<Anchor>> {
        let Some(committee) = Committee::of(node) else { broken!("contract", "{node} has a log") };
        let Entry { position, payload } = entry;
        let copies = self.entries.entry((committee, *position)).or_default();
        copies.holders.insert(node);
        let time = copies.time.filter(|_| copies.holders.len() >= MAJORITY);
        self.durable_times.extend(time.map(|it| (committee, it)));
        if copies.payload.as_ref() == Some(payload) || liars::is_corrupted(payload) {
            return Ok(Vec::new());
        }
        let Position { term, index } = *position;
        let first_term = *self.terms.entry((committee, term.number(), index)).or_insert(term);
        let is_first = copies.payload.replace(payload.clone()).is_none() && first_term == term;
        require!(is_first, "P3", "{node} has synced another entry {position} than a colleague has");

        let Contents { items, anchors: shown, time } = Contents::of(committee, payload);
        copies.time = time;
        self.times.extend(time.map(|it| (committee, it)));
        for item in items {
            self.positions.entry((committee, item)).or_default().push(*position);
            if let Item::Receipt(ticket) = item {
                self.source_heights.entry(ticket).or_insert(anchors.height(ticket.source));
            }
        }
        Ok(shown)
    }

    /// The record's own entry is on three disks: the piece of its time that holds a cause of it.
    /// Other entries can ask for the very same thing, and do not count.
    pub(super) fn check_durable(&self, shard: ShardId, recorded: &Recorded) -> Check {
        let own = self.pieces_behind(shard, causes_of(&recorded.record), recorded.time).into_iter();
        let copies = own.map(|it| it.holders.len()).max().unwrap_or(0);
        require!(
            copies >= MAJORITY,
            "P1",
            "{recorded:?} is acknowledged, and is on {copies} disks"
        );
        Ok(())
    }

    /// The times of the pieces that can have run the batch of `lane` which left `recorded`.
    pub(super) fn times_of_batch(&self, lane: OrderId, recorded: &Recorded) -> BTreeSet<Timestamp> {
        let own = self.pieces_behind(recorded.shard, vec![Item::Cancellation(lane)], recorded.time);
        own.into_iter().filter_map(|it| it.time).collect()
    }

    /// The pieces with one of `causes` and that `time`. If there are none, and another entry has taken the
    /// shard to that time, they are those with an earlier one.
    fn pieces_behind(&self, shard: ShardId, causes: Vec<Item>, time: Timestamp) -> Vec<&Copies> {
        let committee = Committee::Shard(shard);
        let mut all =
            Vec::from_iter(causes.into_iter().flat_map(|it| self.entries_with(committee, it)));
        let is_held =
            all.iter().all(|it| it.time != Some(time)) && self.times.contains(&(committee, time));
        all.retain(|it| it.time.is_some_and(|own| own == time || is_held && own < time));
        all
    }

    pub(super) fn has_durable_piece(&self, shard: ShardId, time: Timestamp) -> bool {
        self.durable_times.contains(&(Committee::Shard(shard), time))
    }

    pub(super) fn check_key(&self, shard: ShardId, key: ScopedKey) -> Check {
        self.check_item(shard, Item::Key(key))
    }

    pub(super) fn check_opened(
        &self,
        shard: ShardId,
        question: &Question,
        origins: &[BTreeMap<AccountId, Account>],
    ) -> Check {
        let Request::Submit(input) = &question.request else { return Ok(()) };
        let Input::Openings(signed) = input.as_ref() else { return Ok(()) };
        let accounts = signed.body.0.iter().map(|opening| opening.account);
        let mut new = accounts.filter(|account| origins.iter().all(|it| !it.contains_key(account)));
        new.try_for_each(|account| {
            // It may have been opened before its bucket first moved, or since.
            let (item, first_move) =
                (Item::Opening(account), Item::Move(account.bucket(), Epoch(1)));
            let has = |shard, item| self.copies(Committee::Shard(shard), item) >= MAJORITY;
            let anywhere = |item| ShardId::first(origins.len()).any(|shard| has(shard, item));
            if anywhere(first_move) && anywhere(item) {
                Ok(())
            } else {
                self.check_item(shard, item)
            }
        })
    }

    pub(super) fn is_in_main_log(&self, header: Hash) -> bool {
        self.copies(Committee::Main, Item::Header(header)) >= MAJORITY
    }

    fn check_item(&self, shard: ShardId, item: Item) -> Check {
        let copies = self.copies(Committee::Shard(shard), item);
        require!(copies >= MAJORITY, "P1", "{item:?} is acknowledged, and is on {copies} disks");
        Ok(())
    }

    /// The most disks that any one entry with `item` has reached.
    fn copies(&self, committee: Committee, item: Item) -> usize {
        self.entries_with(committee, item).map(|it| it.holders.len()).max().unwrap_or(0)
    }

    fn entries_with(&self, committee: Committee, item: Item) -> impl Iterator<Item = &Copies> {
        let positions = self.positions.get(&(committee, item)).into_iter().flatten();
        positions.map(move |&at| &self.entries[&(committee, at)])
    }
}

#[derive(Default)]
struct Contents {
    items: Vec<Item>,
    anchors: Vec<Anchor>,
    time: Option<Timestamp>,
}

impl Contents {
    fn of(committee: Committee, payload: &[u8]) -> Self {
        let mut contents = Self::default();
        match committee {
            Committee::Main => {
                if let Ok(kedge_anchor::Entry::Anchor(candidates)) = Format::decode(payload) {
                    contents
                        .items
                        .extend(candidates.iter().map(|it| Item::Header(it.header.hash())));
                }
            }
            Committee::Shard(shard) => match <kedge_shard::Entry>::decode(payload) {
                Ok(kedge_shard::Entry::Anchors(all)) => contents.anchors = all,
                Ok(kedge_shard::Entry::Reached(time) | kedge_shard::Entry::Rewound(time)) => {
                    contents.time = Some(time);
                }
                Ok(kedge_shard::Entry::Piece(piece)) => {
                    contents.time = Some(piece.time);
                    contents.items.extend(piece.inputs.iter().flat_map(|it| items_of(shard, it)));
                }
                _ => {}
            },
        }
        contents
    }
}

/// Everything that can leave this record. A payment does not say whether an order or a step made it.
fn causes_of(record: &Record) -> Vec<Item> {
    match *record {
        Record::Opened(it) | Record::OpenedIn(it, _) => vec![Item::Opening(it.account)],
        Record::Cancelled(id) => vec![Item::Cancellation(id)],
        Record::Declined(it, _) => vec![Item::Payment(it.id(), it.reference.0)],
        Record::Paid(it) | Record::Sent(it, _) => {
            let (payer, reference) = (it.payer, it.reference.0);
            let legs = [Some(it.payee), None].map(|payee| Item::Leg { payer, payee, reference });
            let release = (reference == NO_REFERENCE).then_some(Item::Release(it.id()));
            // A hold that has changed is not named by the nonce that it gives its money back with.
            let changed = (reference == NO_REFERENCE).then_some(Item::Changing(payer));
            legs.into_iter()
                .chain(release)
                .chain(changed)
                .chain([Item::Payment(it.id(), reference)])
                .collect()
        }
        Record::Received(_, ticket, _) | Record::Adopted(_, ticket) => vec![Item::Receipt(ticket)],
        Record::Requested(it) => vec![Item::Key(it.id)],
        Record::Lent(loan) => vec![Item::Touch(loan.account)],
        Record::Changed(account) => vec![Item::Touch(account)],
        Record::Issued(account, _) => vec![Item::Opening(account)],
        Record::HandedOver(it, _) => vec![Item::Move(it.bucket, it.epoch)],
        Record::Noted(Note::Expired(hold)) => vec![Item::Changing(hold.payer)],
        Record::Noted(Note::PaidNothing) => vec![Item::Computation],
        Record::Debited(_, id) | Record::Stayed(Stay { id, .. }) => vec![Item::Key(id.key)],
        Record::Resolved(..) | Record::Noted(Note::Step(_) | Note::Passport(_)) => {
            vec![Item::Travel]
        }
    }
}

fn items_of_step(step: &Step) -> Vec<Item> {
    let leg = |payer, payee, reference| Item::Leg { payer, payee, reference };
    match *step {
        Step::Pay(Leg { payer, payee, reference, .. })
        | Step::Sweep { payer, payee, reference, .. } => vec![leg(payer, Some(payee), reference.0)],
        Step::Hold { leg: Leg { payer, reference, .. }, .. } => vec![leg(payer, None, reference.0)],
        Step::Release(hold) => vec![Item::Release(hold)],
        Step::Limit { account, till, .. } => {
            let loan = |payer, payee| leg(payer, Some(payee), NO_REFERENCE);
            vec![loan(account, till), loan(till, account), Item::Touch(account)]
        }
        Step::Rekey(it, _)
        | Step::Freeze(it, _)
        | Step::Close(it, _)
        | Step::Max(it, _)
        | Step::Min(it, _) => {
            vec![Item::Touch(it)]
        }
        Step::RemoteDebits(it, _) => it.map(Item::Touch).into_iter().collect(),
        Step::Open { .. } | Step::OpenChild { .. } | Step::Check { .. } => Vec::new(),
        Step::Compute { leg: it, .. } => {
            vec![
                leg(it.payer, Some(it.payee), it.reference.0),
                Item::Computation,
                Item::Touch(it.payer),
            ]
        }
        Step::Convert { account, lender, .. } => {
            vec![leg(account, Some(lender), NO_REFERENCE), Item::Touch(account)]
        }
        Step::Adjust { hold, .. } | Step::Capture { hold, .. } => {
            let Some(payer) = step.subject() else { return Vec::new() };
            let kept = leg(payer, Some(hold.payer), NO_REFERENCE);
            let paid = match *step {
                Step::Capture { to, reference, .. } => Some(leg(payer, to, reference.0)),
                _ => None,
            };
            [Item::Changing(hold.payer), kept].into_iter().chain(paid).collect()
        }
    }
}

fn items_of(destination: ShardId, input: &Input) -> Vec<Item> {
    match input {
        Input::Expiries(holds) => holds.0.iter().copied().map(Item::Changing).collect(),
        Input::Orders(signed) => {
            let item = |order: &Order| match *order {
                Order::Pay(it) => Item::Payment(it.id(), it.reference.0),
                Order::Cancel(id) => Item::Cancellation(id),
            };
            signed.body.0.iter().map(item).collect()
        }
        Input::Openings(signed) => {
            signed.body.0.iter().map(|it| Item::Opening(it.account)).collect()
        }
        Input::Move(order) => order
            .signed
            .body
            .buckets
            .iter()
            .map(|&(it, epoch)| Item::Move(it, epoch.next()))
            .collect(),
        Input::Requests(batch) => {
            let keys = batch.signed.body.requests.iter().flat_map(|it| it.keys()).map(Item::Key);
            let steps = batch.signed.body.steps().flat_map(items_of_step);
            keys.chain(steps)
                .chain(batch.dealt().flat_map(|it| [Item::Opening(it), Item::Touch(it)]))
                .chain(
                    batch
                        .signed
                        .body
                        .requests
                        .iter()
                        .any(|it| it.travels())
                        .then_some(Item::Travel),
                )
                .chain([Item::Cancellation(batch.signed.body.lane)])
                .collect()
        }
        Input::Appointments(signed) => {
            let accounts = signed.body.0.iter().map(|it| it.account());
            accounts.flat_map(|it| [Item::Opening(it), Item::Touch(it)]).collect()
        }
        // An issue opens its issuer, or ends a reservation that another shard may have logged.
        Input::Amended(evidence) => {
            let issuer = evidence.amendment.clause.issue().map(|it| it.issuer.account);
            issuer.into_iter().flat_map(|it| [Item::Opening(it), Item::Touch(it)]).collect()
        }
        Input::Homes(_) => Vec::new(),
        Input::Bundle(bundle) => {
            let source = bundle.source;
            let ticket = |sequence| Ticket { source, destination, sequence: Sequence(sequence) };
            let receipts = (bundle.claim.first.0..bundle.claim.end().0).map(ticket);
            let entries =
                bundle.claim.entries.iter().map(|(_, it)| [Item::Key(it.id.key), Item::Travel]);
            receipts.map(Item::Receipt).chain(entries.flatten()).collect()
        }
    }
}
