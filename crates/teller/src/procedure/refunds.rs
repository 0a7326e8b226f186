//! Refunds, which never add up to more than their leg.
//!
//! A leg's refunds form a list. Each has its position in that list as its second key, and is written
//! only by a teller that has read all before it. Two that race meet on one key, and the loser reads on.
//! Each amount, and each reason not to count one, is the word of two members.
//!
//! A refund is written only once the arrivals that it rests on are final: the leg's credit, and the returns
//! that make room for it. A rebuild could otherwise put the refund before them, or undo them.

use kedge_ledger::{
    AccountId, Amount, Currency, Digest, EntryId, Height, Leg, Order, OrderId, Record, Reference,
    ScopedKey, Seen, ShardId, Step,
};
use kedge_service::{Arrival, Effects, Recorded};

use super::{
    Keyed, are_of_one_committee,
    desk::{Desk, Halt},
    tills::{has_a_till, may_serve_a_till},
    travel::{as_paid, debit_of},
};
use crate::{
    Answer, Content, Failure, InvalidPayment, Kind, Status, Task, Transfer, TransferId, WaitFor,
    kind::{pays_back, refund_key},
    likeness::Likeness,
    task::{Sighted, Work, request},
};

/// The most refunds of one leg, counting those that were declined.
pub const MAX_REFUNDS: usize = 1000;

/// Why a leg can never be refunded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Unrefundable {
    /// Its request moved no money.
    #[error("that transfer was declined or cancelled, or paid nobody")]
    LegNotPaid,
    /// Its payee did not take it.
    #[error("that leg came back to its payer")]
    LegReturned,
    /// It is a refund.
    #[error("that transfer is a refund itself")]
    LegIsRefund,
    /// It is one side of an exchange.
    #[error("that leg is one side of an exchange, and the other side was paid too")]
    LegInExchange,
    /// It is the ledger's own bookkeeping.
    #[error("that transfer only moved money into or out of a hold, a till or a credit line")]
    LegIsInternal,
    /// Its list is full.
    #[error("that leg has {MAX_REFUNDS} refunds already")]
    TooManyRefunds,
}

impl From<Unrefundable> for Failure {
    fn from(why: Unrefundable) -> Self {
        Self::NotRefundable(why)
    }
}

/// Names one leg of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LegId {
    /// The transfer, or any of its legs.
    pub transfer: TransferId,
    /// The position of the one that is meant. Without it, that is the leg with this id, unless
    /// it is the first of several.
    pub position: Option<u8>,
}

/// A leg that has been found. Its payee is the scope of its refunds' keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FoundLeg {
    /// The payment.
    pub payment: kedge_ledger::Transfer,
    /// Its record on the payer's shard.
    pub debit: Recorded,
    /// The record that took the nonce in the id by which it was found. An entry's may be on another shard.
    pub named: Option<Recorded>,
    /// Why it cannot be refunded, wherever its money is.
    obstacle: Option<Unrefundable>,
    /// In an exchange, the debit of the other leg, which must have come back.
    counterpart: Option<Record>,
}

/// A payment back.
#[derive(Clone, Copy, Debug)]
pub struct Refund {
    /// The leg that is paid back.
    pub leg: FoundLeg,
    /// How much, if not all that is left.
    pub amount: Option<Amount>,
    /// Shown on both statements.
    pub reference: Reference,
}

/// Which arrivals of money are believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Arrivals {
    /// All that have been acknowledged. That will do for showing them.
    Acknowledged,
    /// Any that is not final yet is waited for.
    Final,
}

/// A leg's refunds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refunds {
    /// Oldest first, with those that were declined or have come back.
    pub all: Vec<Transfer>,
    /// The sum of the others.
    pub refunded: Amount,
    /// How much more can be refunded.
    pub refundable: Amount,
    /// The currency of the leg.
    pub currency: Currency,
    /// The amount, the debit and the status of each that is in `refunded`.
    counted: Vec<(Amount, Record, Status)>,
    /// The returns that take a refund out of `refunded`.
    returns: Arrivals,
}

impl Task {
    /// Finds a leg, which gives [`Answer::Leg`].
    pub fn find_leg(id: LegId) -> Self {
        Self::procedure(id, find).reading()
    }

    /// The same for a refund, which must not wait behind readers or be shed with them.
    pub fn find_leg_to_refund(id: LegId) -> Self {
        Self::procedure(id, find)
    }

    /// Pays a credited leg back, in whole or in part.
    pub fn refund(refund: Refund, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        if refund.amount == Some(Amount::ZERO) {
            return Err(InvalidPayment::ZeroAmount);
        }
        let terms = (refund.amount, refund.reference);
        let likeness = Likeness::of_refund(refund.leg.payment.id(), terms, &keyed);
        let task = Self::procedure((refund, keyed), |desk, (refund, keyed)| async move {
            match pay_back(desk, refund, keyed).await {
                Ok(it) => Ok(Answer::Transfer(refund.leg.refunded_by(it))),
                Err(Halt::Unfinished(it)) => {
                    Err(Halt::Unfinished(refund.leg.refunded_by(*it).into()))
                }
                Err(halt) => Err(halt),
            }
        });
        Ok(task.with_likeness(likeness))
    }

    /// Gives the outcome of a refund of `leg` by `payee` if its key is used, with no need to read the leg.
    pub fn replay_refund(
        (leg, payee): (OrderId, AccountId),
        terms: (Option<Amount>, Reference),
        keyed: &Keyed,
    ) -> Self {
        let asked = (ScopedKey { scope: payee, key: keyed.key }, digest_of(leg, terms, keyed));
        let replay = |desk: Desk, (id, digest)| async move {
            Ok(Answer::Transfer(desk.replay(id, digest).await?.ok_or(Failure::NotFound)?))
        };
        Self::procedure(asked, replay).with_likeness(Likeness::of_refund(leg, terms, keyed))
    }

    /// Lists a leg's refunds, which gives [`Answer::Refunds`].
    pub fn read_refunds(leg: FoundLeg) -> Self {
        Self::procedure(leg, |desk, leg| async move { list(&desk, &leg).await }).reading()
    }
}

async fn list(desk: &Desk, leg: &FoundLeg) -> Result<Answer, Halt> {
    let mut refunds = Refunds::of(leg, Arrivals::Acknowledged);
    match leg.credit(desk, Arrivals::Acknowledged).await {
        Ok(since) => refunds.read_on(desk, leg, since).await?,
        Err(Failure::NotRefundable(_) | Failure::NotCredited) => refunds.refundable = Amount::ZERO,
        Err(failure) => return Err(failure.into()),
    }
    Ok(Answer::Refunds(Box::new(refunds)))
}

async fn find(desk: Desk, id @ LegId { transfer, position }: LegId) -> Result<Answer, Halt> {
    let recorded = match transfer {
        TransferId::Nonce(order) => desk.order(order).await?,
        TransferId::Entry(entry) => {
            super::travel::ensure_reached(&desk, entry).await?;
            return find_in_entry(&desk, (entry, None), id).await;
        }
        TransferId::Key(_) => return Err(Failure::from(Unrefundable::LegNotPaid).into()),
    };
    let named = Some(recorded);
    if let Record::Debited(_, entry) = recorded.record {
        return find_in_entry(&desk, (entry, named), id).await;
    }
    let request = desk.request_of(&recorded).await?;
    let is_by_nonce = request.is_none();
    let may_serve_a_till = request.as_ref().is_some_and(|it| may_serve_a_till(&it.request));
    let (kind, legs) = match request {
        Some(it) => {
            let effects = Effects { records: it.records, made: it.made };
            let (content, legs) = Content::of(it.request, effects);
            (content.kind(), legs)
        }
        None => (None, vec![recorded.record]),
    };
    let record = match (position, &legs[..]) {
        // The first leg's id is also that of the whole transfer. Each later leg has one of its own.
        (None, [_, later @ ..]) if later.contains(&recorded.record) => Some(&recorded.record),
        (None, [_, _, ..]) => return Err(Failure::WhichLeg.into()),
        (position, legs) => legs.get(usize::from(position.unwrap_or(0))),
    };
    let Some((&record, Some(Order::Pay(payment)))) = record.map(|it| (it, it.order())) else {
        return Err(Failure::NoSuchLeg.into());
    };
    let parties = [payment.payer, payment.payee];
    let obstacle = match kind {
        _ if matches!(record, Record::Declined(..)) => Some(Unrefundable::LegNotPaid),
        _ if payment.payer == payment.payee => Some(Unrefundable::LegNotPaid),
        Some(Kind::Refund) => Some(Unrefundable::LegIsRefund),
        None if is_by_nonce && has_expired(&desk, payment).await? => {
            Some(Unrefundable::LegIsInternal)
        }
        None | Some(Kind::Sweep | Kind::Capture | Kind::Exchange | Kind::Entry) => {
            let is_internal = may_serve_a_till && has_a_till(&desk, parties).await?;
            is_internal.then_some(Unrefundable::LegIsInternal)
        }
        Some(_) => Some(Unrefundable::LegIsInternal),
    };
    let debit = Recorded { record, ..recorded };
    let counterpart = legs.into_iter().find(|&it| it != record && kind == Some(Kind::Exchange));
    Ok(Answer::Leg(Box::new(FoundLeg { payment, debit, named, obstacle, counterpart })))
}

async fn find_in_entry(
    desk: &Desk,
    (entry, named): (EntryId, Option<Recorded>),
    id: LegId,
) -> Result<Answer, Halt> {
    let (debit, kind) = debit_of(desk, (entry, named), id).await?;
    let payment = match debit.record {
        Record::Debited(payment, of) if of == entry => payment,
        // A rebuild has given the leg's nonce to another.
        _ => return Err(Failure::NotFound.into()),
    };
    let obstacle = (kind == Some(Kind::Exchange)).then_some(Unrefundable::LegInExchange);
    Ok(Answer::Leg(Box::new(FoundLeg { payment, debit, named, obstacle, counterpart: None })))
}

/// Whether a payment that belongs to no request gave back a hold that had expired.
async fn has_expired(desk: &Desk, it: kedge_ledger::Transfer) -> Result<bool, Failure> {
    let is_within_a_bucket = it.payer.bucket() == it.payee.bucket();
    Ok(is_within_a_bucket && desk.account(it.payer).await?.account.terms.role.is_hold())
}

fn digest_of(
    leg: OrderId,
    (amount, reference): (Option<Amount>, Reference),
    keyed: &Keyed,
) -> Digest {
    Kind::Refund.digest(&(leg, amount, reference, keyed.deadline, &keyed.metadata))
}

async fn pay_back(desk: Desk, refund: Refund, keyed: Keyed) -> Result<Transfer, Halt> {
    let Refund { leg, amount, reference } = refund;
    let kedge_ledger::Transfer { payer: payee, payee: payer, currency, .. } = leg.payment;
    let id = ScopedKey { scope: payer, key: keyed.key };
    let digest = digest_of(leg.payment.id(), (amount, reference), &keyed);
    if let Some(outcome) = desk.replay(id, digest).await? {
        return Ok(outcome);
    }
    leg.outlast_rebuilds(&desk).await?;
    let since = leg.credit(&desk, Arrivals::Final).await;
    let mut refunds = Refunds::of(&leg, Arrivals::Final);
    let mut was_overtaken = false;
    loop {
        let next = async {
            refunds.catch_up(&desk, &leg, since?, was_overtaken).await?;
            if amount.is_none_or(|it| it > refunds.refundable) {
                refunds.discount_returns(&desk, |it| it != Status::Credited).await?;
            }
            let amount = refunds.room_for(amount)?;
            let step = Step::Pay(Leg { payer, payee, currency, amount, reference });
            let mut next = request(payer, digest, [step], keyed.clone());
            next.second_key = Some(refund_key(leg.payment.id(), refunds.all.len() as u16));
            Ok(next)
        };
        let next = next.await;
        // A refund that outlasted one before it would be behind a gap, and would not be counted.
        let premise = refunds.unfinal_blocks().next();
        match desk.after(premise).write_or_replay((id, digest), next).await {
            Err(Halt::Failed(Failure::Overtaken)) => was_overtaken = true,
            outcome => return outcome,
        }
    }
}

impl FoundLeg {
    /// The block that credited it. A leg in flight may yet come back, and would then be repaid twice.
    async fn credit(&self, desk: &Desk, believed: Arrivals) -> Result<(ShardId, Height), Failure> {
        if let Some(obstacle) = self.obstacle {
            return Err(obstacle.into());
        }
        if let Some(other) = self.counterpart
            && !has_come_back(desk, other, believed).await?
        {
            return Err(Unrefundable::LegInExchange.into());
        }
        let paid = as_paid(desk, self.debit).await?;
        // A travelling entry has credited it where it was decided, and a rebuild could decide otherwise.
        if let (Record::Debited(..), Record::Paid(_)) = (self.debit.record, paid.record)
            && believed == Arrivals::Final
            && paid.anchored.is_none()
        {
            await_height_of(desk, paid).await?;
            if !as_paid(desk, self.debit).await?.is_same(&paid) {
                return Err(Failure::Unavailable(None));
            }
        }
        let last = believed.of(desk, paid.record, |it| !is_return(it)).await?.unwrap_or(paid);
        if is_return(&last) {
            return Err(Unrefundable::LegReturned.into());
        }
        Ok((last.shard, last.place.height))
    }

    /// A leg within one shard is credited before it is final. A refund that waited through a rebuild
    /// would then pay back what was never paid.
    async fn outlast_rebuilds(&self, desk: &Desk) -> Result<(), Failure> {
        if self.debit.anchored.is_some() || !matches!(self.debit.record, Record::Paid(_)) {
            return Ok(());
        }
        await_height_of(desk, self.debit).await?;
        // The leg was found by an earlier task, so the loop cannot tell whether a loss has come between.
        let found = desk.order(self.payment.id()).await?;
        let gist = |it: &Recorded| (it.record, it.block(), it.time);
        (gist(&found) == gist(&self.debit)).then_some(()).ok_or(Failure::Unavailable(None))
    }

    fn refunded_by(&self, refund: Transfer) -> Transfer {
        Transfer { refunded_block: Some(self.debit.block()), ..refund }
    }

    fn key_of_refund(&self, position: usize) -> ScopedKey {
        let scope = self.payment.payee;
        ScopedKey { scope, key: refund_key(self.payment.id(), position as u16) }
    }
}

impl Arrivals {
    /// The [arrival](arrival_of) of `debit`. Only one that `allows_a_refund` may have to be final.
    async fn of(
        self,
        desk: &Desk,
        debit: Record,
        allows_a_refund: fn(&Recorded) -> bool,
    ) -> Result<Option<Recorded>, Failure> {
        let mut awaited = None::<Recorded>;
        loop {
            let Some(arrival) = arrival_of(desk, debit).await? else { return Ok(None) };
            let is_final =
                arrival.anchored.is_some() || awaited.is_some_and(|it| arrival.is_same(&it));
            if is_final || self == Self::Acknowledged || !allows_a_refund(&arrival) {
                return Ok(Some(arrival));
            }
            await_height_of(desk, arrival).await?;
            awaited = Some(arrival);
        }
    }
}

/// Waits until a block is final that has the height of `recorded`. A rebuilt shard uses heights again, so
/// the record is final only if it is still there afterwards.
async fn await_height_of(desk: &Desk, recorded: Recorded) -> Result<(), Failure> {
    let mut alone = Box::<Sighted>::from(recorded);
    alone.request = Some(None);
    match desk.until(WaitFor::Final).transfer(Work::ReadRecord(alone)).await {
        Ok(_) => Ok(()),
        Err(Halt::Unfinished(_)) => Err(Failure::Unavailable(None)),
        Err(Halt::Failed(why)) => Err(why),
    }
}

/// The record with which the money of `debit` came to rest, unless it never left its shard.
async fn arrival_of(desk: &Desk, debit: Record) -> Result<Option<Recorded>, Failure> {
    let Record::Sent(payment, mut ticket) = debit else { return Ok(None) };
    // A rebuilt shard uses the tickets of its lost payments again.
    let is_own = |it: &Recorded| it.record.received() == Some(&payment);
    loop {
        let arrival = desk.delivery(ticket).await?.filter(is_own).ok_or(Failure::NotCredited)?;
        let Some((onward, _)) = arrival.record.departure() else { return Ok(Some(arrival)) };
        ticket = onward;
    }
}

async fn has_come_back(desk: &Desk, debit: Record, believed: Arrivals) -> Result<bool, Failure> {
    Ok(believed.of(desk, debit, is_return).await?.as_ref().is_some_and(is_return))
}

/// The same, and `false` of money that is still in flight.
async fn is_back_yet(desk: &Desk, debit: Record, believed: Arrivals) -> Result<bool, Failure> {
    match has_come_back(desk, debit, believed).await {
        Err(Failure::NotCredited) => Ok(false),
        found => found,
    }
}

fn is_return(arrival: &Recorded) -> bool {
    Arrival::of(&arrival.record) == Some(Arrival::Returned)
}

impl Refunds {
    fn of(FoundLeg { payment, .. }: &FoundLeg, returns: Arrivals) -> Self {
        let (refundable, currency) = (payment.amount, payment.currency);
        let (all, counted) = Default::default();
        Self { all, refunded: Amount::ZERO, refundable, currency, counted, returns }
    }

    /// Reads to the end of the list, in all history `since` the leg's credit.
    async fn read_on(
        &mut self,
        desk: &Desk,
        leg: &FoundLeg,
        since: (ShardId, Height),
    ) -> Result<(), Halt> {
        if self.all.is_empty() && desk.is_surely_unused(leg.key_of_refund(0), since).await {
            return Ok(());
        }
        while self.all.len() < MAX_REFUNDS {
            let positions = self.all.len()..(4 * self.all.len() + 4).min(MAX_REFUNDS);
            let read = |position| Work::ReadOldKey { id: leg.key_of_refund(position), since };
            for result in desk.transfers(positions.map(read).collect()).await {
                match result {
                    Err(Halt::Failed(Failure::NotFound)) => return Ok(()),
                    refund => self.add(desk, leg, refund?).await?,
                }
            }
        }
        Ok(())
    }

    /// Reads on, for the next refund to follow. If those that are not final may have been lost, it
    /// reads them all again and waits until they are.
    async fn catch_up(
        &mut self,
        desk: &Desk,
        leg: &FoundLeg,
        since: (ShardId, Height),
        was_overtaken: bool,
    ) -> Result<(), Halt> {
        let read = async {
            let known = self.all.len();
            self.read_on(&desk.until(WaitFor::Acknowledged), leg, since).await?;
            let unfinal = Vec::from_iter(self.unfinal_blocks());
            let has_new_committee = (was_overtaken && self.all.len() == known)
                || unfinal.iter().any(|&block| !are_of_one_committee(block, unfinal[0]));
            if has_new_committee {
                *self = Self::of(leg, self.returns);
                self.read_on(&desk.until(WaitFor::Final), leg, since).await?;
            }
            Ok(())
        };
        match read.await {
            Err(Halt::Unfinished(_)) => Err(Failure::Unavailable(None).into()),
            read => read,
        }
    }

    fn unfinal_blocks(&self) -> impl Iterator<Item = Seen> {
        self.all.iter().filter(|refund| !refund.is_final).map(|refund| refund.block)
    }

    async fn add(
        &mut self,
        desk: &Desk,
        leg: &FoundLeg,
        mut refund: Transfer,
    ) -> Result<(), Failure> {
        if let Some(content) = &mut refund.content {
            // A lookup also finds a request whose first key is this one, and whose second is another leg's.
            let is_claimed = content.refund_of() == Some(leg.payment.id());
            let payment = content.legs().next().filter(|_| is_claimed);
            match (payment.filter(|it| pays_back(it, &leg.debit.record)), content.records()) {
                (None, _) => content.deny_refund(),
                (Some(&Leg { amount, .. }), &[debit]) => {
                    // The status is one member's word.
                    let is_back = refund.status == Status::Returned
                        && is_back_yet(desk, debit, self.returns).await?;
                    if !is_back && amount > self.refundable {
                        self.discount_returns(desk, |_| true).await?;
                    }
                    match self.refundable.checked_sub(amount) {
                        _ if is_back => {}
                        Some(left) => {
                            self.refunded = Amount(self.refunded.0.saturating_add(amount.0));
                            self.refundable = left;
                            self.counted.push((amount, debit, refund.status));
                        }
                        // Only a payee that signs for itself can pay back more than is left.
                        None => content.deny_refund(),
                    }
                }
                // It was declined, and so has no record.
                (Some(_), _) => {}
            }
        }
        self.all.push(leg.refunded_by(refund));
        Ok(())
    }

    /// Takes out those that have come back since they were counted. The writer of a later refund may have
    /// seen that, and its refund must not be passed over as too large, or leave too little room.
    async fn discount_returns(
        &mut self,
        desk: &Desk,
        is_in_doubt: fn(Status) -> bool,
    ) -> Result<(), Failure> {
        for (amount, debit, status) in std::mem::take(&mut self.counted) {
            if is_in_doubt(status) && is_back_yet(desk, debit, self.returns).await? {
                self.refunded = self.refunded.saturating_sub(amount);
                self.refundable = Amount(self.refundable.0.saturating_add(amount.0));
            } else {
                self.counted.push((amount, debit, status));
            }
        }
        Ok(())
    }

    /// The amount of the next refund.
    fn room_for(&self, asked: Option<Amount>) -> Result<Amount, Failure> {
        let amount = asked.unwrap_or(self.refundable);
        if amount == Amount::ZERO || amount > self.refundable {
            return Err(Failure::ExceedsRefundable(self.refundable));
        }
        if self.all.len() >= MAX_REFUNDS {
            return Err(Unrefundable::TooManyRefunds.into());
        }
        Ok(amount)
    }
}
