//! Following an entry that has left its first shard, from stay to stay, until one decides it.
//!
//! While it travels, its one receipt is followed as a leg's would be. Members show a stay only once its
//! block is final, so no decision that is told can be taken back. Its legs are followed from there on.

use kedge_ledger::{Delivery, EntryId, Outcome, Record, Stay, StayEnd};
use kedge_service::{Executed, Recorded};
use smallvec::smallvec;

use crate::{
    Teller,
    calls::{Item, ItemId},
    follow::{Used, Whereabouts},
    inquiry::Topic,
};

/// An entry that no stay which has been read has decided.
#[derive(Debug)]
pub(crate) struct Journey {
    id: EntryId,
    /// The record that closes its next stay, while the records before that are being read.
    pub(crate) arrived: Option<Recorded>,
}

impl Used {
    /// Goes on from the stay that the last of `records` closes, if it closes one.
    pub(crate) fn pass(&mut self, records: &[Record]) {
        let Some((Record::Stayed(stay), before)) = records.split_last() else { return };
        self.journey = None;
        match stay.end {
            StayEnd::Onward(ticket) => {
                self.journey = Some(Box::new(Journey { id: stay.id, arrived: None }));
                self.legs = smallvec![Whereabouts::Sent(ticket, None)];
                return;
            }
            StayEnd::Declined { step, why } => self.outcome = Outcome::Declined { step, why },
            StayEnd::Done => {}
        }
        let whereabouts = |delivery| match delivery {
            Delivery::Credited => Whereabouts::Credited,
            Delivery::Refunded => Whereabouts::Returned,
            Delivery::Forwarded(it) | Delivery::Returned(it) => Whereabouts::Sent(it, None),
        };
        self.legs = stay.steps(before).filter_map(|(_, it)| it).map(whereabouts).collect();
    }
}

impl Teller {
    /// Takes the record with which a task's entry has arrived. Two members must bear it out, since a
    /// caller who is told of a decline pays again.
    pub(crate) fn handle_stay_found(&mut self, id: ItemId, found: Option<Recorded>) {
        let Some(Item { used: Some(used), needs_witness, .. }) = self.calls.get(id) else { return };
        let Some(journey) = &mut used.journey else { return };
        journey.arrived =
            found.filter(|it| matches!(it.record, Record::Stayed(stay) if stay.id == journey.id));
        if journey.arrived.is_none() {
            return self.retry(Topic::Arrivals, id.into());
        }
        (used.is_whole, *needs_witness) = (false, true);
        self.enqueue(Topic::Content, id.into());
    }

    /// Takes the records of that stay.
    pub(crate) fn handle_stay(&mut self, id: ItemId, executed: Option<Executed>) {
        let Some(item) = self.calls.get(id) else { return };
        let (ticket, Some(used)) = (item.ticket(0), &mut item.used) else { return };
        let Some(arrived) = used.journey.as_mut().and_then(|it| it.arrived.take()) else { return };
        used.is_whole = true;
        let is_it = |it: &Executed| {
            it.records.last() == Some(&arrived.record)
                && matches!(arrived.record, Record::Stayed(Stay { arrival, .. }) if arrival == ticket)
        };
        let Some(Executed { records, .. }) = executed.filter(is_it) else {
            return self.retry(Topic::Arrivals, id.into());
        };
        used.content.iter_mut().for_each(|content| content.pass(&records, Some(arrived)));
        used.pass(&records);
        self.catch_up(id);
    }
}
