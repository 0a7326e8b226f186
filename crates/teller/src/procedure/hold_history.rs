//! Reading a hold: what it has, what has been captured from it, and how it ended.
//!
//! Each change of a hold takes the next nonce of its account, beginning with the one in its id. So its
//! history is the requests behind those nonces, up to the one that left nothing in it.

use std::ops::Range;

use kedge_ledger::{Amount, Currency, MAX_HOLD_CHANGES, OrderId, Record, Step, Timestamp};
use kedge_service::{
    Deed, Executed, Hold, HoldChange, HoldState, Recorded, Refusal, Reply, Request,
};

use super::{
    desk::{Desk, Halt},
    holds::expiry_key,
};
use crate::{
    Answer, Failure, HoldId, LegStatus, Task, WaitFor,
    task::{Target, Work},
};

/// The most changes that are read side by side. Most holds have one, so a search begins with one.
const MAX_WIDTH: u64 = 64;

/// A hold as it stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HoldReport {
    /// It has not ended. Either it has never changed, or its changes are no longer kept.
    Live(Hold),
    /// It has changed, with these captures, and has not ended.
    Changed(Hold, Vec<Captured>),
    /// It has ended.
    Ended {
        /// How much was held at the end.
        amount: Amount,
        /// The currency of that.
        currency: Currency,
        /// The record of its release.
        recorded: Recorded,
        /// How it did.
        ending: Ending,
        /// When it was to end, if that was adjusted.
        new_expiry: Option<Timestamp>,
        /// All its captures, oldest first.
        captures: Vec<Captured>,
    },
}

/// How a hold ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A transfer paid some of it.
    Captured {
        /// That transfer's first leg.
        transfer: OrderId,
        /// The sum of its legs to other accounts, but for those that have come back.
        amount: Amount,
    },
    /// A caller gave it back, or its capture paid nobody.
    Released,
    /// Its time had passed.
    Expired,
}

/// One capture that paid somebody.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Captured {
    /// Its first leg.
    pub transfer: OrderId,
    /// The sum of its legs to other accounts, but for those that have come back.
    pub amount: Amount,
    /// The record of its change to the hold.
    pub recorded: Recorded,
}

impl HoldReport {
    /// The captures that it knows of, oldest first.
    pub fn captures(&self) -> &[Captured] {
        match self {
            Self::Live(_) => &[],
            Self::Changed(_, captures) | Self::Ended { captures, .. } => captures,
        }
    }
}

impl Task {
    /// Reads a hold, or how it ended. It gives [`Answer::Hold`].
    pub fn read_hold(id: HoldId) -> Self {
        Self::procedure((id, None), read).reading()
    }

    /// The same from the payer's shard alone, given which of the payer's payments have `come_back`.
    pub fn read_hold_at_home(id: HoldId, come_back: Vec<OrderId>) -> Self {
        Self::procedure((id, Some(come_back)), read).reading()
    }
}

/// One change of a hold.
struct Turn {
    recorded: Recorded,
    change: HoldChange,
    has_expired: bool,
    new_expiry: Option<Timestamp>,
    /// The legs that it paid, each with its position in its request.
    legs: Vec<(usize, kedge_ledger::Transfer, Record)>,
}

async fn read(desk: Desk, (id, come_back): (HoldId, Option<Vec<OrderId>>)) -> Result<Answer, Halt> {
    let report = match desk.hold(id.hold).await? {
        HoldState::Live(hold) if hold.payer != id.payer => return Err(Failure::NoSuchHold.into()),
        HoldState::Unknown => return Err(Failure::NoSuchHold.into()),
        HoldState::Live(hold @ Hold { changes: 0, .. }) => HoldReport::Live(hold),
        HoldState::Live(hold) => match turns_of(&desk, id, hold.changes.into()).await {
            Ok(turns) => HoldReport::Changed(hold, captures_in(&desk, &turns, come_back).await?),
            // A restored ledger has none of the history before it.
            Err(Failure::NotFound | Failure::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
                HoldReport::Live(hold)
            }
            Err(why) => return Err(why.into()),
        },
        HoldState::Ended => {
            let turns = turns_of(&desk, id, u64::from(MAX_HOLD_CHANGES) + 1).await?;
            let captures = captures_in(&desk, &turns, come_back).await?;
            let &Turn { recorded, change, has_expired, .. } =
                turns.last().ok_or(Failure::NoSuchHold)?;
            let ending = match captures.last().filter(|it| it.recorded == recorded) {
                Some(&Captured { transfer, amount, .. }) => Ending::Captured { transfer, amount },
                None if has_expired => Ending::Expired,
                None => Ending::Released,
            };
            let HoldChange { before: amount, currency, .. } = change;
            let new_expiry = turns.iter().rev().find_map(|turn| turn.new_expiry);
            HoldReport::Ended { amount, currency, recorded, ending, new_expiry, captures }
        }
    };
    Ok(Answer::Hold(Box::new(report)))
}

/// A hold's changes up to its end, or the first `most` of them.
async fn turns_of(desk: &Desk, id: HoldId, most: u64) -> Result<Vec<Turn>, Failure> {
    let (mut turns, mut width) = (Vec::new(), 1);
    while (turns.len() as u64) < most {
        let start = turns.len() as u64;
        let records = records_of(desk, id.hold, start..most.min(start + width)).await?;
        for (recorded, request) in records.iter().zip(desk.requests_of(&records).await) {
            let turn = Turn::of(id, *recorded, request?).ok_or(Failure::NoSuchHold)?;
            let is_last = turn.change.after == Amount::ZERO;
            turns.push(turn);
            if is_last {
                return Ok(turns);
            }
        }
        width = MAX_WIDTH.min(width * 4);
    }
    Ok(turns)
}

/// The records that took the nonces so far after `first`'s, as far as they are at hand, and at least one.
async fn records_of(
    desk: &Desk,
    first: OrderId,
    offsets: Range<u64>,
) -> Result<Vec<Recorded>, Failure> {
    let id = |offset| OrderId { nonce: first.nonce.plus(offset), ..first };
    let mut records = Vec::new();
    if offsets.end - offsets.start > 1 {
        let ask = |offset| (Target::HomeOf(first.payer), Request::Order(id(offset)));
        let replies = desk.ask_all(offsets.clone().map(ask).collect()).await;
        records.extend(replies.into_iter().map_while(|reply| match reply {
            Ok(Reply::Record(found)) => found,
            _ => None,
        }));
    }
    if records.is_empty() {
        records.push(desk.order(id(offsets.start)).await?);
    }
    Ok(records)
}

impl Turn {
    /// The change that begins with `recorded`, if it is one of the hold `id`. Only expiry has no request.
    fn of(id: HoldId, recorded: Recorded, request: Option<Executed>) -> Option<Self> {
        let Record::Paid(back) = recorded.record else { return None };
        let turn = match &request {
            Some(Executed { request, records, .. }) => {
                let deed = Deed::of(&request.steps, records)?;
                let (step, change, own) = deed.change_at(back.id())?;
                let new_expiry =
                    if let Step::Adjust { expires, .. } = step { expires } else { None };
                let legs = deed.legs().enumerate().filter(|(position, _)| own.contains(position));
                let legs = legs.map(|(position, (leg, record))| (position, leg, record)).collect();
                Self {
                    recorded,
                    change,
                    has_expired: request.id.key == expiry_key(id.hold),
                    new_expiry,
                    legs,
                }
            }
            None => {
                let (payer, currency, before) = (back.payee, back.currency, back.amount);
                let change =
                    HoldChange { hold: id.hold, payer, currency, before, after: Amount::ZERO };
                Self { recorded, change, has_expired: true, new_expiry: None, legs: Vec::new() }
            }
        };
        ((turn.change.hold, turn.change.payer) == (id.hold, id.payer)).then_some(turn)
    }
}

/// What each of `turns` has paid out of the hold. A leg that went to the payer itself, or has come back,
/// paid nobody.
async fn captures_in(
    desk: &Desk,
    turns: &[Turn],
    come_back: Option<Vec<OrderId>>,
) -> Result<Vec<Captured>, Failure> {
    let come_back = match come_back {
        Some(known) => known,
        None => returned_legs(desk, turns).await?,
    };
    let captured = |Turn { recorded, legs, .. }: &Turn| {
        let paid =
            legs.iter().filter(|(_, it, _)| it.payee != it.payer && !come_back.contains(&it.id()));
        let amount = Amount(paid.fold(0, |sum, (_, leg, _)| leg.amount.0.saturating_add(sum)));
        let transfer = legs.first()?.1.id();
        (amount != Amount::ZERO).then_some(Captured { transfer, amount, recorded: *recorded })
    };
    Ok(turns.iter().filter_map(captured).collect())
}

async fn returned_legs(desk: &Desk, turns: &[Turn]) -> Result<Vec<OrderId>, Failure> {
    let has_sent = |turn: &&Turn| turn.legs.iter().any(|(.., record)| record.departure().is_some());
    let senders = Vec::from_iter(turns.iter().filter(has_sent));
    let mut returned = Vec::new();
    for turns in senders.chunks(MAX_WIDTH as usize) {
        let read =
            |it: &&Turn| Work::ReadRecord(Recorded { record: it.legs[0].2, ..it.recorded }.into());
        let found =
            desk.until(WaitFor::Acknowledged).transfers(turns.iter().map(read).collect()).await;
        for (turn, found) in turns.iter().zip(found) {
            let statuses = match found {
                Ok(capture) => capture.legs,
                Err(Halt::Unfinished(capture)) => capture.legs,
                Err(Halt::Failed(why)) => return Err(why),
            };
            let is_back = |it: &&(usize, _, _)| statuses.get(it.0) == Some(&LegStatus::Returned);
            returned.extend(turn.legs.iter().filter(is_back).map(|(_, leg, _)| leg.id()));
        }
    }
    Ok(returned)
}
