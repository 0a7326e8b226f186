//! Going from one leg of a travelling entry to the entry, and to its decision.

use kedge_ledger::{EntryId, OrderId, Record};
use kedge_service::{Executed, Query, Recorded, Reply, Request, Resolution};

use super::{
    LegId, Unrefundable,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Content, Failure, Kind, Status, Task, Transfer, WaitFor,
    task::{Sighted, Target, Work},
};

impl Task {
    /// Reads the entry that a record names, from its first block on, whatever has become of its key. That
    /// gives [`Answer::Traced`], with the entry's first record.
    pub fn trace_entry(id: EntryId) -> Self {
        Self::procedure(id, |desk, id| async move { trace(&desk, id).await }).reading()
    }

    /// The same for an id that a caller has given.
    pub fn trace_named_entry(id: EntryId) -> Self {
        let read = |desk: Desk, id| async move {
            ensure_reached(&desk, id).await?;
            trace(&desk, id).await
        };
        Self::procedure(id, read).reading()
    }
}

async fn trace(desk: &Desk, id: EntryId) -> Result<Answer, Halt> {
    Ok(Answer::Traced(Box::new(entry_of(desk, id).await?)))
}

/// A caller can make an id up, or have one of a block that is lost. A question about such a block would wait.
pub(super) async fn ensure_reached(
    desk: &Desk,
    EntryId { origin, .. }: EntryId,
) -> Result<(), Failure> {
    if !desk.has_shard(origin.shard) {
        return Err(Failure::NotFound);
    }
    let feed = Request::Query(Query::Feed { from: origin.place(), limit: 1 });
    let Reply::Feed(page) = desk.ask(Target::Shard(origin.shard), feed).await? else {
        unreachable!("a feed was asked for")
    };
    let is_there = page.items.first().is_some_and(|it| it.place == origin.place());
    is_there.then_some(()).ok_or(Failure::NotFound)
}

/// The entry's first record, and the entry as far as it has come.
async fn entry_of(desk: &Desk, id: EntryId) -> Result<(Recorded, Transfer), Halt> {
    let is_it = |it: &Executed| matches!(it.records[..], [.., Record::Stayed(stay)] if stay.id == id && stay.arrival.is_none());
    let (shard, place) = (id.origin.shard, id.origin.place());
    let request = desk.request_at(shard, place).await?.filter(is_it).ok_or(Failure::NotFound)?;
    let Executed { ref records, time, anchored, .. } = request;
    let first = Recorded { record: records[0], shard, place, time, anchored };
    let mut sighted = Box::<Sighted>::from(first);
    sighted.request = Some(Some(request));
    match desk.until(WaitFor::Acknowledged).transfer(Work::ReadRecord(sighted)).await {
        Err(Halt::Unfinished(_)) => Err(Failure::Unavailable(None).into()),
        read => Ok((first, read?)),
    }
}

fn ids_of(entry: &Transfer) -> impl Iterator<Item = OrderId> {
    entry.content.iter().flat_map(Content::ids_of_legs)
}

/// The debit of the leg of the entry `id` that is meant, and the entry's kind. The `named` debit is that of the
/// nonce in the leg's id, if that has one.
pub(super) async fn debit_of(
    desk: &Desk,
    (id, named): (EntryId, Option<Recorded>),
    LegId { transfer, position }: LegId,
) -> Result<(Recorded, Option<Kind>), Halt> {
    let (_, entry) = entry_of(desk, id).await?;
    let content = entry.content.as_ref().ok_or(Failure::NoSuchLeg)?;
    let is_in_flight = entry.status == Status::InFlight;
    let debit = match (position, named) {
        (None, _) if entry.id == transfer && content.legs().count() > 1 => {
            return Err(Failure::WhichLeg.into());
        }
        (None, Some(named)) => named,
        // A step that has yet to run may add a second leg.
        (None, None) if is_in_flight => return Err(Failure::NotCredited.into()),
        (position, _) => match ids_of(&entry).nth(position.unwrap_or(0).into()) {
            Some(leg) => desk.order(leg).await?,
            None if is_in_flight => return Err(Failure::NotCredited.into()),
            None if position.is_none() => {
                return Err(Failure::from(Unrefundable::LegNotPaid).into());
            }
            None => return Err(Failure::NoSuchLeg.into()),
        },
    };
    Ok((debit, content.kind()))
}

/// A `debit` as a plain payment's would be. For a travelling entry's leg, that is where the entry was decided.
pub(super) async fn as_paid(desk: &Desk, debit: Recorded) -> Result<Recorded, Failure> {
    let Record::Debited(leg, _) = debit.record else { return Ok(debit) };
    let mut next = debit;
    loop {
        let stay = desk.request_of(&next).await?;
        next = match stay.and_then(|it| Resolution::of(leg, next.shard, &it)) {
            Some(Resolution::Decided(it)) => {
                return Ok(it.as_paid().ok_or(Unrefundable::LegNotPaid)?);
            }
            Some(Resolution::Onward(ticket)) => {
                let found =
                    desk.record(Target::Shard(ticket.destination), Request::Delivery(ticket));
                found.await?.ok_or(Failure::NotCredited)?
            }
            None => return Err(Failure::NotCredited),
        };
    }
}
