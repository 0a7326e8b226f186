//! What a travelling entry's stays say of the whole entry, and of one of its legs.

use kedge_ledger::{Delivery, OrderId, Place, Record, ShardId, StayEnd, Ticket, Transfer};

use crate::{Executed, Recorded};

/// What one stay did with a leg that its entry had debited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// The entry is undecided, and has gone on as this receipt.
    Onward(Ticket),
    /// The entry is decided. This is the [record](Record::Resolved) of where the leg's money went.
    Decided(Recorded),
}

impl Resolution {
    /// What the `stay` on `shard` did with `leg`, if it is a stay that had that leg.
    pub fn of(leg: Transfer, shard: ShardId, stay: &Executed) -> Option<Self> {
        let &Executed { place, time, anchored, .. } = stay;
        let (Record::Stayed(stay), before) = stay.records.split_last()? else { return None };
        stay.steps(before).find(|(state, _)| state.leg() == Some(&leg))?;
        if let StayEnd::Onward(ticket) = stay.end {
            return Some(Self::Onward(ticket));
        }
        let is_its = |(it, _): &(&Record, _)| matches!(it, Record::Resolved(it, _) if *it == leg);
        let (&record, index) = before.iter().rev().zip((0..place.index).rev()).find(is_its)?;
        let place = Place { index, ..place };
        Some(Self::Decided(Recorded { record, shard, place, time, anchored }))
    }
}

impl Recorded {
    /// Gives a leg that its entry has paid the record that a plain payment from there would have left. A leg
    /// of a declined entry has none, and any other record stays as it is.
    pub fn as_paid(self) -> Option<Self> {
        let record = match self.record {
            Record::Resolved(leg, Delivery::Credited) => Record::Paid(leg),
            Record::Resolved(leg, Delivery::Forwarded(ticket)) => Record::Sent(leg, ticket),
            Record::Resolved(..) => return None,
            record => record,
        };
        Some(Self { record, ..self })
    }
}

/// The leg that gives a travelling entry its id, given the records of any of its stays: that of its first
/// step, if that paid. Any other leg may be debited only after the id has been given out.
pub fn first_leg(records: &[Record]) -> Option<OrderId> {
    let (Record::Stayed(stay), before) = records.split_last()? else { return None };
    Some(stay.steps(before).next()?.0.leg()?.id())
}
