//! Reading a hold: what it has, what has been captured from it, and how it ended.
//!
//! Each change of a hold takes the next nonce of its account, beginning with the one in its id. So its
//! history is the requests behind those nonces, up to the one that left nothing in it.

use std::ops::Range;

use kedge_ledger::{
    Amount, Currency, Deed, HoldChange, HoldTurn, MAX_HOLD_CHANGES, OrderId, PaidLeg, Record, Role,
    ShardId, Timestamp,
};
use kedge_service::{Executed, Hold, HoldState, Query, Recorded, Refusal, Reply, Request};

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
/// A hold's changes, and its end.
const MAX_TURNS: u64 = MAX_HOLD_CHANGES as u64 + 1;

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
        /// Its captures, oldest first.
        captures: Vec<Captured>,
        /// Whether all of its changes are kept. If not, it may have had earlier captures and times.
        is_whole: bool,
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
    legs: Vec<PaidLeg>,
}

async fn read(desk: Desk, (id, come_back): (HoldId, Option<Vec<OrderId>>)) -> Result<Answer, Halt> {
    let report = match desk.hold(id.hold).await? {
        HoldState::Live(hold) if hold.payer != id.payer => return Err(Failure::NoSuchHold.into()),
        HoldState::Unknown => return Err(Failure::NoSuchHold.into()),
        HoldState::Live(hold @ Hold { changes: 0, .. }) => HoldReport::Live(hold),
        HoldState::Live(hold) => match turns_of(&desk, id, 0..hold.changes.into()).await {
            Ok(turns) => HoldReport::Changed(hold, captures_in(&desk, &turns, come_back).await?),
            Err(why) if is_gone(why) => HoldReport::Live(hold),
            Err(why) => return Err(why.into()),
        },
        HoldState::Ended => {
            let (turns, is_whole) = match turns_of(&desk, id, 0..MAX_TURNS).await {
                Err(why) if is_gone(why) => (kept_turns_of(&desk, id).await?.ok_or(why)?, false),
                turns => (turns?, true),
            };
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
            HoldReport::Ended { amount, currency, recorded, ending, new_expiry, captures, is_whole }
        }
    };
    Ok(Answer::Hold(Box::new(report)))
}

/// Whether a record is pruned, or from before a restore.
fn is_gone(why: Failure) -> bool {
    matches!(why, Failure::NotFound | Failure::Refused(Refusal::NotKept | Refusal::Pruned(_)))
}

/// A hold's changes that are at these `offsets` from its first, up to its end.
async fn turns_of(desk: &Desk, id: HoldId, offsets: Range<u64>) -> Result<Vec<Turn>, Failure> {
    let (mut turns, mut start, mut width) = (Vec::<Turn>::new(), offsets.start, 1);
    while start < offsets.end {
        let home = turns.last().map(|it| it.recorded.shard);
        let records =
            records_of(desk, id.hold, start..offsets.end.min(start + width), home).await?;
        for (recorded, request) in records.iter().zip(desk.requests_of(&records).await) {
            let turn = Turn::of(id, *recorded, request?).ok_or(Failure::NoSuchHold)?;
            let is_last = turn.change.after == Amount::ZERO;
            turns.push(turn);
            if is_last {
                return Ok(turns);
            }
        }
        (start, width) = (start + records.len() as u64, MAX_WIDTH.min(width * 4));
    }
    Ok(turns)
}

/// The changes of a hold that has ended, from the oldest that is kept, unless its end is gone too.
async fn kept_turns_of(desk: &Desk, id: HoldId) -> Result<Option<Vec<Turn>>, Failure> {
    let keeper = desk.account(id.hold.payer).await?.account;
    let taken = keeper.nonce.0.saturating_sub(id.hold.nonce.0);
    let (mut gone, mut kept, mut oldest) = (0, taken.min(MAX_TURNS), None);
    while gone + 1 < kept {
        let middle = gone.midpoint(kept);
        match desk.order(OrderId { nonce: id.hold.nonce.plus(middle), ..id.hold }).await {
            Ok(recorded) => (kept, oldest) = (middle, Some(recorded)),
            Err(why) if is_gone(why) => gone = middle,
            Err(why) => return Err(why),
        }
    }
    let Some(oldest) = oldest else { return Ok(None) };
    // That may be a later hold's. A request names its hold. An expiry has none, but the account counts the
    // changes before it, until it keeps another hold.
    let is_counted = matches!(keeper.terms.role, Role::Hold { changes, .. } if u64::from(changes) == kept)
        && (kept + 1, keeper.balance) == (taken, Amount::ZERO);
    if !is_counted && desk.request_of(&oldest).await?.is_none() {
        return Ok(None);
    }
    match turns_of(desk, id, kept..MAX_TURNS).await {
        Err(Failure::NoSuchHold) => Ok(None),
        turns => turns.map(Some),
    }
}

/// The records that took the nonces so far after `first`'s, as far as one shard has them, and at least one.
/// The record before them was on the shard `last_home`.
async fn records_of(
    desk: &Desk,
    first: OrderId,
    offsets: Range<u64>,
    last_home: Option<ShardId>,
) -> Result<Vec<Recorded>, Failure> {
    let id = |offset| OrderId { nonce: first.nonce.plus(offset), ..first };
    let at_home = |offset| (Target::HomeOf(first.payer), Request::Order(id(offset)));
    let mut records = Vec::new();
    if offsets.end - offsets.start > 1 {
        records = leading(desk.ask_all(offsets.clone().map(at_home).collect()).await);
    }
    if let Some(shard) = last_home.filter(|_| records.is_empty() && offsets.end - offsets.start > 1)
    {
        let there = |offset| (Target::Shard(shard), Request::Query(Query::Taken(id(offset))));
        records = leading(desk.ask_all(offsets.clone().map(there).collect()).await);
    }
    if records.is_empty() {
        records.push(desk.order(id(offsets.start)).await?);
    }
    Ok(records)
}

/// The records before the first reply that has none.
fn leading(replies: Vec<Result<Reply, Failure>>) -> Vec<Recorded> {
    let record = |reply| if let Ok(Reply::Record(found)) = reply { found } else { None };
    replies.into_iter().map_while(record).collect()
}

impl Turn {
    /// The change that begins with `recorded`, if it is one of the hold `id`. Only expiry has no request.
    fn of(id: HoldId, recorded: Recorded, request: Option<Executed>) -> Option<Self> {
        let Record::Paid(back) = recorded.record else { return None };
        let HoldTurn { step, change, legs } = match &request {
            Some(it) => Deed::of(&it.request.steps, &it.records)?.turn_at(back.id())?,
            None => HoldTurn::of_expiry(id.hold, back),
        };
        let has_expired = request.is_none_or(|it| it.request.id.key == expiry_key(id.hold));
        let new_expiry = step.and_then(|it| it.new_expiry());
        let is_its = (change.hold, change.payer) == (id.hold, id.payer);
        is_its.then_some(Self { recorded, change, has_expired, new_expiry, legs })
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
        let paid = legs
            .iter()
            .map(|it| it.transfer)
            .filter(|it| it.payee != it.payer && !come_back.contains(&it.id()));
        let amount = Amount(paid.fold(0, |sum, leg| leg.amount.0.saturating_add(sum)));
        let transfer = legs.first()?.transfer.id();
        (amount != Amount::ZERO).then_some(Captured { transfer, amount, recorded: *recorded })
    };
    Ok(turns.iter().filter_map(captured).collect())
}

async fn returned_legs(desk: &Desk, turns: &[Turn]) -> Result<Vec<OrderId>, Failure> {
    let has_sent = |turn: &&Turn| turn.legs.iter().any(|it| it.record.departure().is_some());
    let senders = Vec::from_iter(turns.iter().filter(has_sent));
    let mut returned = Vec::new();
    for turns in senders.chunks(MAX_WIDTH as usize) {
        let read = |it: &&Turn| {
            Work::ReadRecord(Recorded { record: it.legs[0].record, ..it.recorded }.into())
        };
        let found =
            desk.until(WaitFor::Acknowledged).transfers(turns.iter().map(read).collect()).await;
        for (turn, found) in turns.iter().zip(found) {
            let statuses = match found {
                Ok(capture) => capture.legs,
                Err(Halt::Unfinished(capture)) => capture.legs,
                Err(Halt::Failed(why)) => return Err(why),
            };
            let is_back = |it: &&PaidLeg| {
                statuses.get(usize::from(it.position)) == Some(&LegStatus::Returned)
            };
            returned.extend(turn.legs.iter().filter(is_back).map(|it| it.transfer.id()));
        }
    }
    Ok(returned)
}
