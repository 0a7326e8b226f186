//! Placing holds, and ending them. The ledger ends each only once, since that takes a nonce.

use std::{fmt, num::NonZeroU64, str::FromStr, time::Duration};

use borsh::BorshSerialize;

use kedge_ledger::{
    AccountId, Amount, Currency, Digest, Key, KeyedRequest, Leg, MAX_STEPS, OrderId, Record,
    Reference, ScopedKey, ShardId, Step, Timestamp,
};
use kedge_service::{
    Catalog, CatalogReply, Hold, HoldPage, HoldState, Recorded, Refusal, Reply, Request,
};

use super::{
    Keyed,
    desk::{Desk, Halt},
    payee_keys::PayeesCall,
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, Payout, Task, Transfer, TransferId, WaitFor,
    kind::own_key,
    likeness::Likeness,
    task::{Target, Work, request},
};

/// The most holds of one shard that are released side by side.
const MAX_DUE: u32 = 1024;

/// Names a hold. It has the payer, so that a key's scope and a token's reach need no lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct HoldId {
    /// Whose money it is.
    pub payer: AccountId,
    /// The account that keeps the money, and the nonce that the hold's first change or its end takes.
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

/// How a hold is captured or released, beyond whom that pays.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    /// Whether what a capture does not take stays in the hold.
    pub keep: bool,
    /// The hold's payee, if that is who asks. The call then runs under [its own key](crate::key_of_payee).
    pub by: Option<AccountId>,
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
        Self::draw(id, Some(capture), Manner::default(), keyed)
    }

    /// Ends a hold, and pays nobody. The payer is the scope of the key.
    pub fn release(id: HoldId, keyed: Keyed) -> Result<Self, InvalidPayment> {
        Self::draw(id, None, Manner::default(), keyed)
    }

    /// Makes a `capture` in some `manner`, or with none, a release.
    pub fn draw(
        id: HoldId,
        capture: Option<Capture>,
        manner: Manner,
        keyed: Keyed,
    ) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        match &capture {
            Some(Capture::Payee { amount: Some(Amount::ZERO), .. }) => {
                Err(InvalidPayment::ZeroAmount)
            }
            None | Some(Capture::Payee { .. }) => Ok(()),
            Some(Capture::Split(legs)) if (1..MAX_STEPS).contains(&legs.len()) => {
                let leg = |it: &Payout| it.paid_by(id.payer, Currency::FIRST);
                legs.iter().try_for_each(|it| InvalidPayment::check_leg(&leg(it)))
            }
            Some(Capture::Split(_)) => Err(InvalidPayment::LegCount(MAX_STEPS - 1)),
        }?;
        let (call, keyed) = PayeesCall::of(id.payer, manner.by, keyed);
        let likeness = Likeness::of_ending(id.hold, capture.clone(), &keyed);
        Ok(Self::procedure((id, capture, manner, keyed), draw)
            .with_likeness(likeness)
            .made_by(call))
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
    /// Only a ledger below [level 5](kedge_ledger::Level::VERSIONED) needs this.
    pub fn release_due(shard: ShardId, now: Timestamp) -> Self {
        Self::release_due_within(shard, now, Duration::MAX)
    }

    /// The same, but it waits only so long for each page of releases.
    pub fn release_due_within(shard: ShardId, now: Timestamp, patience: Duration) -> Self {
        Self::procedure((shard, now), move |desk, due| release_due(desk.within(patience), due))
    }
}

async fn draw(
    desk: Desk,
    (id, capture, manner, keyed): (HoldId, Option<Capture>, Manner, Keyed),
) -> Result<Answer, Halt> {
    let key = ScopedKey { scope: id.payer, key: keyed.key };
    let digest = digest_of(id, capture.as_ref(), manner.keep, &keyed);
    let release = request(id.payer, digest, [Step::Release(id.hold)], keyed);
    let is_meant = |it: &Hold| it.payer == id.payer && manner.by.is_none_or(|by| by == it.payee);
    let outcome = match desk.hold(id.hold).await? {
        HoldState::Live(hold) if is_meant(&hold) => {
            let made = drawing(&desk, release, &hold, capture, manner.keep);
            desk.write_or_replay((key, digest), made.map_err(Into::into)).await
        }
        // Only a live hold shows its payee, and nobody else may leave records in the payer's account.
        HoldState::Ended if manner.by.is_none() || desk.has_proven_payee => {
            match desk.replay(key, digest).await? {
                Some(outcome) => Ok(outcome),
                None => decline(&desk, id, release).await,
            }
        }
        _ => desk.write_or_replay((key, digest), Err(Failure::NoSuchHold.into())).await,
    };
    outcome.map(Answer::Transfer)
}

/// Has the ledger decline the `release` of an ended hold, which makes the no as lasting as any other
/// outcome. If a rebuild lost the hold's end, the release would be carried out.
async fn decline(desk: &Desk, id: HoldId, release: KeyedRequest) -> Result<Transfer, Halt> {
    let asked = (release.id, release.digest);
    let recorded = match first_change_of(desk, id).await {
        Ok(recorded) => recorded,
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

fn digest_of(id: HoldId, capture: Option<&Capture>, keep: bool, keyed: &Keyed) -> Digest {
    let common = (id.hold, keyed.deadline, &keyed.metadata);
    match capture {
        None => Kind::Release.digest(&common),
        Some(Capture::Payee { amount, reference }) => {
            capture_digest(&(common, false, amount, reference), keep)
        }
        Some(Capture::Split(legs)) => {
            let legs = Vec::from_iter(legs.iter().map(|it| (it.to, it.amount, it.reference)));
            capture_digest(&(common, true, legs), keep)
        }
    }
}

fn capture_digest(content: &impl BorshSerialize, keep: bool) -> Digest {
    if keep { Kind::Capture.digest(&(content, "keep")) } else { Kind::Capture.digest(content) }
}

/// The request that makes `capture`, given the one that only releases `hold`. Below level 5 a hold cannot
/// change, and ends by other steps.
fn drawing(
    desk: &Desk,
    mut release: KeyedRequest,
    hold: &Hold,
    capture: Option<Capture>,
    keep: bool,
) -> Result<KeyedRequest, Failure> {
    let (is_as_placed, payer_slot) =
        (!desk.is_versioned() && hold.changes == 0 && !keep, hold.payer.slot());
    let legs = match &capture {
        None => Vec::new(),
        &Some(Capture::Payee { amount, reference }) => {
            vec![Payout { to: hold.payee, amount: amount.unwrap_or(hold.amount), reference }]
        }
        Some(Capture::Split(legs)) => legs.clone(),
    };
    let sum = legs.iter().try_fold(Amount::ZERO, |sum, leg| sum.checked_add(leg.amount));
    let sum = sum.filter(|&sum| sum <= hold.amount).ok_or(Failure::ExceedsHold(hold.amount))?;
    let payments = legs.iter().map(|it| Step::Pay(it.paid_by(hold.payer, hold.currency)));
    let take = |to, amount: Option<Amount>, reference| {
        let amount = amount.and_then(|it| NonZeroU64::new(it.0));
        Step::Capture { hold: hold.id, payer_slot, to, amount, reference, keep }
    };
    match capture {
        None if is_as_placed => {}
        Some(_) if is_as_placed => {
            release.steps.extend(payments);
            release.deadline =
                Some(release.deadline.map_or(hold.expires, |it| it.min(hold.expires)));
        }
        None => {
            let amount = Some(Amount::ZERO);
            release.steps[0] =
                Step::Adjust { hold: hold.id, payer_slot, amount, expires: None, may_grow: false };
        }
        Some(Capture::Payee { amount, reference }) => {
            release.steps[0] = take(None, amount, reference)
        }
        Some(Capture::Split(_)) => {
            release.steps[0] = take(Some(hold.payer), Some(sum), Reference::default());
            release.steps.extend(payments);
        }
    }
    Ok(release)
}

/// The record of a hold's first change or of its end, if the hold was that payer's.
pub(super) async fn first_change_of(desk: &Desk, id: HoldId) -> Result<Recorded, Failure> {
    let recorded = desk.order(id.hold).await?;
    let is_payers = matches!(recorded.record, Record::Paid(back) if back.payee == id.payer);
    is_payers.then_some(recorded).ok_or(Failure::NoSuchHold)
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

pub(super) fn expiry_key(hold: OrderId) -> Key {
    own_key("expire", &hold)
}
