//! Holds. The ledger ends each only once, since its release takes a nonce.

use std::{fmt, str::FromStr, time::Duration};

use kedge_ledger::{
    AccountId, Amount, Currency, Digest, Key, KeyedRequest, Leg, MAX_STEPS, OrderId, Record,
    Reference, ScopedKey, ShardId, Step, Timestamp,
};
use kedge_service::{
    Catalog, CatalogReply, Deed, Executed, Hold, HoldPage, HoldState, Recorded, Refusal, Reply,
    Request,
};

use super::{
    Keyed,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, LegStatus, Payout, Task, Transfer, TransferId, WaitFor,
    kind::own_key,
    likeness::Likeness,
    task::{Target, Work, request},
};

/// The most holds of one shard that are released side by side.
const MAX_DUE: u32 = 1024;

/// Names a hold. It has the payer, so that a key's scope and a token's reach need no lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HoldId {
    /// Whose money it is.
    pub payer: AccountId,
    /// The account that keeps the money, and the nonce that its release takes.
    pub hold: OrderId,
}

/// Whom a capture pays.
#[derive(Clone, Debug)]
pub enum Capture {
    /// The hold's payee.
    Payee {
        /// How much, if not all.
        amount: Option<Amount>,
        /// Shown on both statements.
        reference: Reference,
    },
    /// These payees.
    Split(Vec<Payout>),
}

/// A hold as it stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HoldReport {
    /// It has not ended.
    Live(Hold),
    /// It has.
    Ended {
        /// How much was held.
        amount: Amount,
        /// The currency of that.
        currency: Currency,
        /// The record of its release.
        recorded: Recorded,
        /// How it did.
        ending: Ending,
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
    /// A teller gave it back.
    Expired,
}

impl fmt::Display for HoldId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.payer, TransferId::Nonce(self.hold))
    }
}

impl FromStr for HoldId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (payer, hold) = text.split_once('-')?;
            let TransferId::Nonce(hold) = hold.parse().ok()? else { return None };
            Some(Self { payer: payer.parse().ok()?, hold })
        };
        parse().filter(|id| id.to_string() == text).ok_or("a hold's id is of the form 17-4113-0")
    }
}

impl Task {
    /// Sets the amount of `leg` aside, for so long from `now`. The payer is the scope of the key.
    pub fn hold(
        leg: Leg,
        (now, lifetime): (Timestamp, Duration),
        keyed: Keyed,
    ) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        InvalidPayment::check_leg(&leg)?;
        let in_us = |lifetime: Duration| u64::try_from(lifetime.as_micros()).unwrap_or(u64::MAX);
        let Keyed { deadline, metadata, .. } = keyed.clone();
        let digest_with =
            move |lifetime| Kind::Hold.digest(&(leg, in_us(lifetime), deadline, &metadata));
        let step = Step::Hold { leg, expires: Timestamp(now.0.saturating_add(in_us(lifetime))) };
        let hold = request(leg.payer, digest_with(lifetime), [step], keyed.clone());
        let write = |desk: Desk, hold| async move { desk.write(hold).await.map(Answer::Transfer) };
        let likeness = Likeness::of_hold((leg, lifetime), &keyed, digest_with);
        Ok(Self::procedure(hold, write).with_likeness(likeness))
    }

    /// Ends a hold, and pays up to its amount. The payer is the scope of the key.
    pub fn capture(id: HoldId, capture: Capture, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        match &capture {
            Capture::Payee { amount: Some(Amount::ZERO), .. } => Err(InvalidPayment::ZeroAmount),
            Capture::Payee { .. } => Ok(()),
            Capture::Split(legs) if (1..MAX_STEPS).contains(&legs.len()) => {
                let leg = |it: &Payout| it.paid_by(id.payer, Currency::FIRST);
                legs.iter().try_for_each(|it| InvalidPayment::check_leg(&leg(it)))
            }
            Capture::Split(_) => Err(InvalidPayment::LegCount(MAX_STEPS - 1)),
        }?;
        let likeness = Likeness::of_ending(id.hold, Some(capture.clone()), &keyed);
        Ok(Self::procedure((id, Some(capture), keyed), end).with_likeness(likeness))
    }

    /// Ends a hold, and pays nobody. The payer is the scope of the key.
    pub fn release(id: HoldId, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        let likeness = Likeness::of_ending(id.hold, None, &keyed);
        Ok(Self::procedure((id, None, keyed), end).with_likeness(likeness))
    }

    /// Reads a hold, or how it ended. It gives [`Answer::Hold`].
    pub fn read_hold(id: HoldId) -> Self {
        Self::procedure((id, None), read).reading()
    }

    /// The same from the payer's shard alone, given which of the payer's payments have `come_back`.
    pub fn read_hold_at_home(id: HoldId, come_back: Vec<OrderId>) -> Self {
        Self::procedure((id, Some(come_back)), read).reading()
    }

    /// Lists up to `limit` of an account's live holds, `after` the one that this account keeps. It
    /// gives [`Answer::Holds`].
    pub fn read_holds(payer: AccountId, after: Option<AccountId>, limit: u32) -> Self {
        Self::procedure((payer, after, limit), |desk, (payer, after, limit)| async move {
            let question = Catalog::HoldsOf { payer, after, limit };
            let page = list(&desk, Target::HomeOf(payer), question).await?;
            page.payer.ok_or(Failure::NoSuchAccount(payer))?;
            Ok(Answer::Holds(page))
        })
        .reading()
    }

    /// Releases the holds of `shard` that have expired by `now`. It gives the last few as [`Answer::Holds`].
    pub fn release_due(shard: ShardId, now: Timestamp) -> Self {
        Self::release_due_within(shard, now, Duration::MAX)
    }

    /// The same, but it waits only so long for each page of releases.
    pub fn release_due_within(shard: ShardId, now: Timestamp, patience: Duration) -> Self {
        Self::procedure((shard, now), move |desk, due| release_due(desk.within(patience), due))
    }
}

async fn end(
    desk: Desk,
    (id, capture, keyed): (HoldId, Option<Capture>, Keyed),
) -> Result<Answer, Halt> {
    let key = ScopedKey { scope: id.payer, key: keyed.key };
    let digest = digest_of(id, capture.as_ref(), &keyed);
    let release = request(id.payer, digest, [Step::Release(id.hold)], keyed);
    let made = match (desk.hold(id.hold).await?, capture) {
        (HoldState::Live(hold), _) if hold.payer != id.payer => Err(Failure::NoSuchHold),
        (HoldState::Live(hold), Some(capture)) => capture.after(release, &hold),
        (HoldState::Live(_), None) => Ok(release),
        (HoldState::Ended, _) => match desk.replay(key, digest).await? {
            Some(outcome) => return Ok(Answer::Transfer(outcome)),
            None => return decline(&desk, id, release).await.map(Answer::Transfer),
        },
        (HoldState::Unknown, _) => Err(Failure::NoSuchHold),
    };
    Ok(Answer::Transfer(desk.write_or_replay((key, digest), made.map_err(Into::into)).await?))
}

/// Has the ledger decline the `release` of an ended hold, which makes the no as lasting as any other
/// outcome. If a rebuild lost the hold's end, the release would be carried out.
async fn decline(desk: &Desk, id: HoldId, release: KeyedRequest) -> Result<Transfer, Halt> {
    let asked = (release.id, release.digest);
    let recorded = match release_of(desk, id).await {
        Ok((recorded, _)) => recorded,
        // Only what is final is ever pruned.
        Err(Failure::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
            return desk.write(release).await;
        }
        Err(why) => return desk.write_or_replay(asked, Err(why.into())).await,
    };
    if recorded.anchored.is_none() {
        let read = |wait_for| async move {
            let end = desk.until(wait_for).transfer(Work::ReadRecord(recorded.into())).await;
            end.or(Err(Failure::Unavailable(None)))
        };
        let end = read(WaitFor::Acknowledged).await?;
        match desk.after(Some(end.block)).write(release.clone()).await {
            Err(Halt::Failed(Failure::Overtaken)) => read(WaitFor::Final).await?,
            outcome => return outcome,
        };
    }
    desk.write(release).await
}

fn digest_of(id: HoldId, capture: Option<&Capture>, keyed: &Keyed) -> Digest {
    let common = (id.hold, keyed.deadline, &keyed.metadata);
    match capture {
        None => Kind::Release.digest(&common),
        Some(Capture::Payee { amount, reference }) => {
            Kind::Capture.digest(&(common, false, amount, reference))
        }
        Some(Capture::Split(legs)) => {
            let legs = Vec::from_iter(legs.iter().map(|it| (it.to, it.amount, it.reference)));
            Kind::Capture.digest(&(common, true, legs))
        }
    }
}

impl Capture {
    /// Adds its payments to the request that releases `hold`.
    fn after(self, mut release: KeyedRequest, hold: &Hold) -> Result<KeyedRequest, Failure> {
        let legs = match self {
            Self::Payee { amount, reference } => {
                vec![Payout { to: hold.payee, amount: amount.unwrap_or(hold.amount), reference }]
            }
            Self::Split(legs) => legs,
        };
        if legs.iter().map(|leg| u128::from(leg.amount.0)).sum::<u128>() > hold.amount.0.into() {
            return Err(Failure::ExceedsHold(hold.amount));
        }
        release
            .steps
            .extend(legs.iter().map(|it| Step::Pay(it.paid_by(hold.payer, hold.currency))));
        release.deadline = Some(release.deadline.map_or(hold.expires, |it| it.min(hold.expires)));
        Ok(release)
    }
}

async fn read(desk: Desk, (id, come_back): (HoldId, Option<Vec<OrderId>>)) -> Result<Answer, Halt> {
    let report = match desk.hold(id.hold).await? {
        HoldState::Live(hold) if hold.payer == id.payer => HoldReport::Live(hold),
        HoldState::Live(_) | HoldState::Unknown => return Err(Failure::NoSuchHold.into()),
        HoldState::Ended => {
            let (recorded, release) = release_of(&desk, id).await?;
            let executed = desk.request_of(&recorded).await?.ok_or(Failure::Unavailable(None))?;
            let ending = match captured(&desk, &recorded, &executed, come_back).await? {
                Some(captured) => captured,
                None if executed.request.id.key == expiry_key(id.hold) => Ending::Expired,
                None => Ending::Released,
            };
            let (amount, currency) = (release.amount, release.currency);
            HoldReport::Ended { amount, currency, recorded, ending }
        }
    };
    Ok(Answer::Hold(Box::new(report)))
}

/// What the request that ended a hold has paid out of it, if anything. A leg that went to the payer
/// itself, or has come back, paid nobody.
async fn captured(
    desk: &Desk,
    release: &Recorded,
    executed: &Executed,
    come_back: Option<Vec<OrderId>>,
) -> Result<Option<Ending>, Failure> {
    let deed = Deed::of(&executed.request.steps, &executed.records).unwrap_or_default();
    let Some((first, record)) = deed.capture().and(deed.legs().next()) else { return Ok(None) };
    let mut statuses = Vec::new();
    if come_back.is_none() && deed.legs().any(|(_, record)| record.departure().is_some()) {
        let read = Work::ReadRecord(Recorded { record, ..*release }.into());
        statuses = match desk.until(WaitFor::Acknowledged).transfer(read).await {
            Ok(capture) => capture.legs.to_vec(),
            Err(Halt::Unfinished(capture)) => capture.legs.to_vec(),
            Err(Halt::Failed(why)) => return Err(why),
        };
    }
    let mut amount = Amount::ZERO;
    for (position, (leg, _)) in deed.legs().enumerate() {
        let is_back = statuses.get(position) == Some(&LegStatus::Returned)
            || come_back.as_ref().is_some_and(|all| all.contains(&leg.id()));
        if leg.payee != leg.payer && !is_back {
            amount = Amount(amount.0.saturating_add(leg.amount.0));
        }
    }
    Ok((amount != Amount::ZERO).then_some(Ending::Captured { transfer: first.id(), amount }))
}

/// The record of an ended hold's release, if the hold was that payer's.
async fn release_of(
    desk: &Desk,
    id: HoldId,
) -> Result<(Recorded, kedge_ledger::Transfer), Failure> {
    let recorded = desk.order(id.hold).await?;
    match recorded.record {
        Record::Paid(release) if release.payee == id.payer => Ok((recorded, release)),
        _ => Err(Failure::NoSuchHold),
    }
}

async fn list(desk: &Desk, target: Target, question: Catalog) -> Result<HoldPage, Failure> {
    let reply = desk.ask(target, Request::Catalog(question)).await?;
    let Reply::Catalog(CatalogReply::Page(page)) = reply else { unreachable!() };
    Ok(page)
}

async fn release_due(desk: Desk, (shard, now): (ShardId, Timestamp)) -> Result<Answer, Halt> {
    let (desk, mut after) = (desk.until(WaitFor::Acknowledged), None);
    loop {
        let due =
            list(&desk, Target::Shard(shard), Catalog::Due { now, after, limit: MAX_DUE }).await?;
        release_expired(&desk, &due.holds, now).await?;
        after = due.holds.last().map(|hold| (hold.expires, hold.id.payer));
        if !due.more || after.is_none() {
            return Ok(Answer::Holds(due));
        }
    }
}

/// A hold that cannot be released now is left for the next time.
async fn release_expired(desk: &Desk, due: &[Hold], now: Timestamp) -> Result<(), Failure> {
    // An owner can release a hold at any time, so one member's word for the expiry is not enough.
    let states = desk.holds(due.iter().map(|hold| hold.id).collect()).await?;
    let is_due = |state| match state {
        HoldState::Live(hold) if hold.expires < now => Some(hold),
        _ => None,
    };
    let holds = Vec::from_iter(states.into_iter().filter_map(is_due));
    let release = |hold: &Hold, scope| {
        let (digest, step) = (Kind::Release.digest(&hold.id), Step::Release(hold.id));
        Work::Write(request(scope, digest, [step], expiry_key(hold.id).into()))
    };
    let results = desk.transfers(holds.iter().map(|it| release(it, it.payer)).collect()).await;
    // A payer that has another owner by now is no scope for this teller, but a lane beside it is.
    let is_foreign = |result: &Result<Transfer, Halt>| {
        matches!(result, Err(Halt::Failed(Failure::NotOwner(_) | Failure::NotAllowed(_))))
    };
    let foreign = holds.iter().zip(&results).filter(|(_, result)| is_foreign(result));
    let again =
        foreign.filter_map(|(it, _)| Some(release(it, desk.lane_in(it.payer.bucket()).ok()?)));
    let again = Vec::from_iter(again);
    desk.transfers(again).await;
    Ok(())
}

fn expiry_key(hold: OrderId) -> Key {
    own_key("expire", &hold)
}
