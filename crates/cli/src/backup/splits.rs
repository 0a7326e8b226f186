//! Following each entry that a partial backup has only a part of, to learn whom it has paid.
//!
//! A restore undoes such an entry whole, so that a resend of its key runs it once. To keep it, that key
//! would have to be refused, and its account may be lost and come back under another number.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    Books, Delivery, EntryId, OrderId, Receipt, Record, Sequence, ShardId, StayEnd, Ticket,
    Transfer,
};

use super::notes::UnsentEntry;

/// The entries that were carried out, each with its legs, but for those that are seen to have come back.
pub(super) type Decided = Vec<(EntryId, Vec<Transfer>)>;

pub(super) struct Trails {
    /// The entries and legs whose arrivals have yet to be read, with their entries.
    awaited: BTreeMap<Ticket, EntryId>,
    decided: BTreeMap<EntryId, Vec<Transfer>>,
    came_back: BTreeSet<OrderId>,
    /// The entries with an arrival that cannot be read.
    untraced: BTreeSet<EntryId>,
}

/// Some arrivals at one shard.
pub(super) struct Sought(BTreeMap<Ticket, EntryId>);

impl Sought {
    /// The first that is sought of those from `source`.
    pub(super) fn first_from(&self, source: ShardId) -> Sequence {
        let own = self.0.keys().filter(|it| it.source == source);
        own.map(|it| it.sequence).min().unwrap_or(Sequence(u64::MAX))
    }
}

impl Trails {
    pub(super) fn of(entries: &[UnsentEntry]) -> Self {
        Self {
            awaited: entries.iter().map(|it| (it.ticket, it.id)).collect(),
            decided: BTreeMap::new(),
            came_back: BTreeSet::new(),
            untraced: BTreeSet::new(),
        }
    }

    /// The next shard to read, and what to look for there. Whatever has not arrived is in flight.
    pub(super) fn next<'a>(&mut self, all: &'a [Books]) -> Option<(&'a Books, Sought)> {
        let at = |ticket: &Ticket| all.get(ticket.destination.index());
        self.awaited.retain(|it, _| {
            at(it).is_some_and(|own| it.sequence < own.channel(it.source).received.count)
        });
        let own = at(self.awaited.first_key_value()?.0)?;
        Some((
            own,
            Sought(self.awaited.extract_if(.., |it, _| it.destination == own.shard).collect()),
        ))
    }

    /// Takes what is `sought` among the `records` of one block, and adds that to what is `found`.
    pub(super) fn take(
        &mut self,
        sought: &Sought,
        found: &mut BTreeSet<Ticket>,
        records: &[Record],
    ) {
        for (index, record) in records.iter().enumerate() {
            let Some((ticket, &id)) = record.arrival().and_then(|it| sought.0.get_key_value(&it))
            else {
                continue;
            };
            found.insert(*ticket);
            match *record {
                Record::Received(Receipt::Credit(leg), _, delivery) => {
                    self.follow(id, leg, delivery)
                }
                Record::Stayed(stay) => match stay.end {
                    StayEnd::Onward(next) => _ = self.awaited.insert(next, id),
                    StayEnd::Done => {
                        let steps = stay.steps(&records[..index]);
                        let legs = steps.filter_map(|(it, end)| it.leg().copied().zip(end));
                        let legs = Vec::from_iter(legs);
                        self.decided.insert(id, legs.iter().map(|(leg, _)| *leg).collect());
                        legs.into_iter().for_each(|(leg, end)| self.follow(id, leg, end));
                    }
                    StayEnd::Declined { .. } => {}
                },
                _ => {}
            }
        }
    }

    /// Gives up on the entries of which something was `sought`, and is not among what was `found`.
    pub(super) fn give_up(&mut self, sought: Sought, found: &BTreeSet<Ticket>) {
        self.untraced
            .extend(sought.0.into_iter().filter(|it| !found.contains(&it.0)).map(|it| it.1));
    }

    pub(super) fn finish(mut self) -> Decided {
        self.decided.retain(|id, legs| {
            legs.retain(|leg| !self.came_back.contains(&leg.id()));
            !self.untraced.contains(id)
        });
        Vec::from_iter(self.decided)
    }

    fn follow(&mut self, id: EntryId, leg: Transfer, delivery: Delivery) {
        match delivery {
            Delivery::Credited => {}
            Delivery::Returned(_) | Delivery::Refunded => _ = self.came_back.insert(leg.id()),
            Delivery::Forwarded(next) => _ = self.awaited.insert(next, id),
        }
    }
}
