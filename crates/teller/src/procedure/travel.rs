//! Going from one leg of a travelling entry to the entry, and to its decision.

use kedge_ledger::{Height, OrderId, Record, ScopedKey};
use kedge_service::{Recorded, Request, Resolution};

use super::{
    LegId, Unrefundable,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Content, Failure, Kind, Status, Task, Transfer, TransferId, WaitFor,
    task::{Target, Work},
};

impl Task {
    /// Reads the entry with `key`, whose `debit` of a `leg` may be far from the key's shard.
    pub(crate) fn read_entry(debit: Recorded, leg: OrderId, key: ScopedKey) -> Self {
        let read = move |desk: Desk, ()| async move {
            entry_of(&desk, debit, leg, key).await.map(Answer::Transfer)
        };
        Self::procedure((), read).reading()
    }
}

async fn entry_of(
    desk: &Desk,
    debit: Recorded,
    leg: OrderId,
    key: ScopedKey,
) -> Result<Transfer, Halt> {
    let by_key = Work::ReadKey { id: key, with_content: true, is_for_write: false };
    let in_history = Work::ReadOldKey { id: key, since: (debit.shard, Height(0)) };
    for work in [Work::ReadRecord(debit.into()), by_key, in_history] {
        match desk.until(WaitFor::Acknowledged).transfer(work).await {
            // A debit is shown before its block is final, and its stay is not.
            Ok(it) if it.status == Status::InFlight || ids_of(&it).any(|it| it == leg) => {
                return Ok(it);
            }
            Ok(_) | Err(Halt::Failed(Failure::NotFound)) => {}
            Err(Halt::Unfinished(_)) => return Err(Failure::Unavailable(None).into()),
            Err(halt) => return Err(halt),
        }
    }
    Err(Failure::NotFound.into())
}

fn ids_of(entry: &Transfer) -> impl Iterator<Item = OrderId> {
    entry.content.iter().flat_map(Content::ids_of_legs)
}

/// The debit of the leg that is meant by `id`, and its entry's kind. The `named` leg is the one in the id.
pub(super) async fn debit_of(
    desk: &Desk,
    (named, key): (Recorded, ScopedKey),
    LegId { transfer, position }: LegId,
) -> Result<(Recorded, Option<Kind>), Halt> {
    let entry = entry_of(desk, named, transfer, key).await?;
    let content = entry.content.as_ref().ok_or(Failure::NoSuchLeg)?;
    let is_whole = entry.id == TransferId::Nonce(transfer) && content.legs().count() > 1;
    let debit = match (position.map(|it| ids_of(&entry).nth(it.into())), entry.status) {
        (None, _) if is_whole => return Err(Failure::WhichLeg.into()),
        (None, _) => named,
        (Some(Some(leg)), _) => desk.order(leg).await?,
        (Some(None), Status::InFlight) => return Err(Failure::NotCredited.into()),
        (Some(None), _) => return Err(Failure::NoSuchLeg.into()),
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
