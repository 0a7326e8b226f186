//! Which entries have been synced where, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_committee::{Entry, LogIndex, Position, Term};
use kedge_ledger::{
    Account, AccountId, Anchor, BucketId, Epoch, Format, Hash, Height, Input, Leg, MAJORITY,
    NodeId, OrderId, Record, ScopedKey, Sequence, ShardId, Step, Ticket,
};
use kedge_service::Request;

use super::{Anchors, Check, Question, broken, require};
use crate::{liars, world::Committee};

const NO_REFERENCE: [u8; 16] = [0; 16];

/// Something that an entry can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Order(OrderId),
    /// A payment by nonce that has no reference. No other order of that nonce can give such a record.
    Unreferenced(OrderId),
    Key(ScopedKey),
    /// A leg has no nonce until it runs, so it is known by its payer and its reference.
    Leg(AccountId, [u8; 16]),
    Opening(AccountId),
    /// An account that the operator opens or changes, which is never a hold.
    Ordinary(AccountId),
    /// The end of a hold, which takes this nonce.
    Release(OrderId),
    /// What a change of limit may pay, from the first account to the second.
    Loan(AccountId, AccountId),
    /// A change of an account's owner or terms.
    Touch(AccountId),
    Receipt(Ticket),
    Header(Hash),
    /// The move that begins this epoch.
    Move(BucketId, Epoch),
}

#[derive(Default)]
struct Copies {
    payload: Option<Bytes>,
    /// All that have ever synced it. That some have since lost their disks is not their fault.
    holders: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(super) struct Logs {
    entries: BTreeMap<(Committee, Position), Copies>,
    /// The term of the entry at each index in each election, which has only one winner.
    terms: BTreeMap<(Committee, u64, LogIndex), Term>,
    positions: BTreeMap<(Committee, Item), Vec<Position>>,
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
        if copies.payload.as_ref() == Some(payload) || liars::is_corrupted(payload) {
            return Ok(Vec::new());
        }
        let Position { term, index } = *position;
        let first_term = *self.terms.entry((committee, term.number(), index)).or_insert(term);
        let is_first = copies.payload.replace(payload.clone()).is_none() && first_term == term;
        require!(is_first, "P3", "{node} has synced another entry {position} than a colleague has");

        let (items, shown) = contents(committee, payload);
        for item in items {
            self.positions.entry((committee, item)).or_default().push(*position);
            if let Item::Receipt(ticket) = item {
                self.source_heights.entry(ticket).or_insert(anchors.height(ticket.source));
            }
        }
        Ok(shown)
    }

    pub(super) fn check_durable(&self, shard: ShardId, record: &Record) -> Check {
        let item = match *record {
            Record::Opened(opening) | Record::OpenedIn(opening, _) => {
                Item::Opening(opening.account)
            }
            Record::Cancelled(id) => Item::Order(id),
            Record::Declined(it, _) | Record::Paid(it) | Record::Sent(it, _) => {
                let leg = Item::Leg(it.payer, it.reference.0);
                let is_logged =
                    |item| self.positions.contains_key(&(Committee::Shard(shard), item));
                // Clients also try to release ordinary accounts, which pays nothing.
                let is_release =
                    is_logged(Item::Release(it.id())) && !is_logged(Item::Ordinary(it.payer));
                match it.reference.0 {
                    _ if is_logged(leg) => leg,
                    NO_REFERENCE if is_logged(Item::Unreferenced(it.id())) => Item::Order(it.id()),
                    NO_REFERENCE if is_release => Item::Release(it.id()),
                    NO_REFERENCE => Item::Loan(it.payer, it.payee),
                    _ => Item::Order(it.id()),
                }
            }
            Record::Received(_, ticket, _) | Record::Adopted(_, ticket) => Item::Receipt(ticket),
            Record::Requested(it) => Item::Key(it.id),
            Record::Changed(account) => Item::Touch(account),
            Record::Issued(account, _) => Item::Opening(account),
            Record::HandedOver(it, _) => Item::Move(it.bucket, it.epoch),
        };
        self.check_item(shard, item)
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
        let positions = self.positions.get(&(committee, item)).into_iter().flatten();
        positions.map(|&at| self.entries[&(committee, at)].holders.len()).max().unwrap_or(0)
    }
}

fn contents(committee: Committee, payload: &[u8]) -> (Vec<Item>, Vec<Anchor>) {
    let (mut items, mut anchors) = (Vec::new(), Vec::new());
    match committee {
        Committee::Main => {
            if let Ok(kedge_anchor::Entry::Anchor(candidates)) = Format::decode(payload) {
                items.extend(candidates.iter().map(|it| Item::Header(it.header.hash())));
            }
        }
        Committee::Shard(shard) => match <kedge_shard::Entry>::decode(payload) {
            Ok(kedge_shard::Entry::Anchors(all)) => anchors = all,
            Ok(kedge_shard::Entry::Piece(piece)) => {
                items.extend(piece.inputs.iter().flat_map(|input| items_of(shard, input)));
            }
            _ => {}
        },
    }
    (items, anchors)
}

fn items_of_step(step: &Step) -> Vec<Item> {
    match *step {
        Step::Pay(Leg { payer, reference, .. })
        | Step::Hold { leg: Leg { payer, reference, .. }, .. }
        | Step::Sweep { payer, reference, .. } => vec![Item::Leg(payer, reference.0)],
        Step::Release(hold) => vec![Item::Release(hold)],
        Step::Limit { account, till, .. } => {
            vec![Item::Loan(account, till), Item::Loan(till, account), Item::Touch(account)]
        }
        Step::Rekey(it, _) | Step::Freeze(it, _) | Step::Close(it, _) => vec![Item::Touch(it)],
        Step::Open { .. } => Vec::new(),
    }
}

fn items_of(destination: ShardId, input: &Input) -> Vec<Item> {
    match input {
        Input::Orders(signed) => {
            let unreferenced = signed.body.0.iter().filter(
                |it| matches!(it, kedge_ledger::Order::Pay(it) if it.reference.0 == NO_REFERENCE),
            );
            let orders = signed.body.0.iter().map(|it| Item::Order(it.id()));
            orders.chain(unreferenced.map(|it| Item::Unreferenced(it.id()))).collect()
        }
        Input::Openings(signed) => {
            let accounts = signed.body.0.iter().map(|it| it.account);
            accounts.flat_map(|it| [Item::Opening(it), Item::Ordinary(it)]).collect()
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
                .chain(batch.dealt().map(Item::Opening))
                .chain([Item::Order(batch.signed.body.lane)])
                .collect()
        }
        Input::Appointments(signed) => {
            let accounts = signed.body.0.iter().map(|it| it.account());
            accounts
                .flat_map(|it| [Item::Opening(it), Item::Ordinary(it), Item::Touch(it)])
                .collect()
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
            (bundle.claim.first.0..bundle.claim.end().0).map(ticket).map(Item::Receipt).collect()
        }
    }
}
