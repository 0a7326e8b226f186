//! Paying with the money of an account in another bucket, as an exchange and an overdraft do.
//!
//! A request debits only its own bucket. So the other account, the **source**, has a **till** there.
//! The source first puts in what the request needs, and afterwards gets back what it did not use.
//! Each request brings its own money, so none is declined for another's sake.
//!
//! All that is in a till is its source's. A request has a claim to what it brought only for a while,
//! and whatever is left for longer [goes back](super::leftovers). A later attempt brings the money anew.

use std::time::Duration;

use kedge_ledger::{
    AccountId, Amount, Currency, Digest, KeyedRequest, Leg, OrderId, Reference, ScopedKey, Step,
};
use kedge_service::Till;

use super::{
    Keyed, NewAccount,
    accounts::open,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, LegStatus, Status, Task, Transfer, TransferId, WaitFor,
    kind::own_key, limits::MAX_TIMEOUT, task::request,
};

/// A call counts on money that it finds in a till only if that was sent so lately.
const CLAIM: Duration = Duration::from_secs(30);
/// No call spends money, or gives it back, that has been in a till for longer.
pub(super) const LONGEST_STAY: Duration = CLAIM.saturating_add(MAX_TIMEOUT);
/// The most payments into a till for one request.
const MAX_FILLS: u8 = 16;

/// A caller's request that a till pays for.
#[derive(Clone, Copy)]
pub(super) struct Errand {
    pub(super) id: ScopedKey,
    pub(super) digest: Digest,
    pub(super) till: Till,
    pub(super) currency: Currency,
}

/// One of an errand's payments into its till.
#[derive(Clone, Copy)]
struct Fill {
    number: u8,
    /// What it brought, or nothing if it has yet to be made.
    amount: Amount,
}

impl Task {
    /// Has a customer pay `sell` and a dealer pay `buy`: both or neither. The customer is the scope of
    /// the key. The second leg of the transfer is paid from the dealer's till.
    pub fn exchange(sell: Leg, buy: Leg, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        [sell, buy].iter().try_for_each(InvalidPayment::check_leg)?;
        if sell.currency == buy.currency {
            return Err(InvalidPayment::SameCurrency);
        }
        Ok(Self::procedure((sell, buy, keyed), exchange))
    }
}

async fn exchange(desk: Desk, (sell, buy, keyed): (Leg, Leg, Keyed)) -> Result<Answer, Halt> {
    let id = ScopedKey { scope: sell.payer, key: keyed.key };
    let digest = Kind::Exchange.digest(&(sell, buy, keyed.deadline, &keyed.metadata));
    let [customer, payees @ ..] =
        desk.accounts([sell.payer, sell.payee, buy.payee].map(Into::into)).await?;
    let customer = customer.ok_or(Failure::NoSuchAccount(sell.payer))?.account;
    let mut payees = [sell, buy].into_iter().zip(payees);
    let unpaid = payees.find(|(leg, it)| !it.is_some_and(|it| it.account.takes(leg.currency)));
    let need = match (desk.custodian(), unpaid) {
        (_, Some((leg, _))) => Err(Failure::NoSuchPayee(leg.payee)),
        (Ok(custodian), None) if customer.obeys(custodian) => Ok(buy.amount),
        _ => Err(Failure::NotAllowed(sell.payer)),
    };
    let till = Till { source: buy.payer, is_for_credit: false };
    let errand = Errand { id, digest, till, currency: buy.currency };
    let steps = |payer| [sell, Leg { payer, ..buy }].map(Step::Pay);
    let outcome = errand.run(&desk, need, |till| request(id.scope, digest, steps(till), keyed));
    Ok(Answer::Transfer(outcome.await?))
}

impl Errand {
    /// Fills the till with what the request will `need`, writes the request, and gives the rest back.
    pub(super) async fn run(
        self,
        desk: &Desk,
        need: Result<Amount, Failure>,
        with_till: impl FnOnce(AccountId) -> KeyedRequest,
    ) -> Result<Transfer, Halt> {
        let outcome = match desk.replay(self.id, self.digest).await.transpose() {
            Some(outcome) => outcome,
            None => {
                let filled = async { self.fill(desk, need?).await }.await;
                desk.write_or_replay((self.id, self.digest), filled.map(with_till)).await
            }
        };
        match outcome {
            // The till had just what such an exchange has paid out.
            Ok(it) if it.status == Status::Credited => Ok(it),
            Ok(it) => match self.give_back(desk, Some(&it)).await {
                Err(halt) if halt.is_transient() => Err(Halt::Unfinished(Box::new(it))),
                _ => Ok(it),
            },
            Err(Halt::Failed(why)) if !why.is_transient() => {
                match self.give_back(desk, None).await {
                    Err(halt) if halt.is_transient() => Err(Failure::Unavailable(None).into()),
                    _ => Err(why.into()),
                }
            }
            Err(halt) => Err(halt),
        }
    }

    /// Gives the till, once the money is in it or another attempt has used the caller's key.
    async fn fill(self, desk: &Desk, need: Amount) -> Result<AccountId, Halt> {
        let (till, source) = (self.open_till(desk).await?, self.till.source);
        if need == Amount::ZERO {
            return Ok(till);
        }
        let mut fill = self.claim(desk, till, 0, CLAIM).await?;
        while fill.number < MAX_FILLS {
            let has_arrived = fill.amount != Amount::ZERO || {
                let payment = self.payment(self.fill_key(fill.number), till, need);
                let funds = desk.account(source).await?;
                let can_pay = !funds.account.terms.is_frozen && funds.available() >= need;
                let id = (payment.id, self.digest);
                let made = can_pay.then_some(payment).ok_or(Failure::CannotFund(source).into());
                let paid = desk.until(WaitFor::Credited).write_or_replay(id, made).await;
                paid.map_err(Halt::aside)?.status == Status::Credited
            };
            // A request that finds its till short is declined, and that would use the caller's key.
            if has_arrived
                && (desk.account(till).await?.account.balance >= need
                    || desk.replay(self.id, self.digest).await?.is_some())
            {
                return Ok(till);
            }
            fill = self.claim(desk, till, fill.number + 1, CLAIM).await?;
        }
        Err(Failure::CannotFund(source).into())
    }

    async fn open_till(self, desk: &Desk) -> Result<AccountId, Halt> {
        let (Self { till: Till { source, .. }, currency, .. }, custodian) =
            (self, desk.custodian()?);
        let name = self.till.name_in(self.id.scope.bucket());
        let [till, funds] = desk.accounts([name.into(), source.into()]).await?;
        let funds = funds.ok_or(Failure::NoSuchAccount(source))?.account;
        // A closed source could not be given anything back.
        if !funds.takes(currency) {
            return Err(Failure::CannotFund(source).into());
        }
        let till = match till {
            Some(till) => till,
            None => {
                let till = NewAccount { name, currency, owner: None, metadata: Vec::new() };
                open(&desk.until(WaitFor::Acknowledged), till).await?.0
            }
        };
        if !till.account.obeys(custodian) || !till.account.takes(currency) {
            return Err(Failure::NotAllowed(till.id).into());
        }
        Ok(till.id)
    }

    /// The first fill from number `first` on whose money is still the errand's, or else the next to
    /// make. It waits for one that is on its way.
    async fn claim(
        self,
        desk: &Desk,
        till: AccountId,
        first: u8,
        max_age: Duration,
    ) -> Result<Fill, Halt> {
        let read = async |id, wait_for| {
            desk.until(wait_for).replay(id, self.digest).await.map_err(Halt::aside)
        };
        for number in first..MAX_FILLS {
            let Some(found) = read(self.fill_key(number), WaitFor::Acknowledged).await? else {
                return Ok(Fill { number, amount: Amount::ZERO });
            };
            let is_fresh = match (found.status, found.id) {
                (Status::InFlight, _) => {
                    let arrived = read(self.fill_key(number), WaitFor::Credited).await?;
                    arrived.is_some_and(|it| it.status == Status::Credited)
                }
                (Status::Credited, TransferId::Nonce(id)) => age_of(desk, id).await? < max_age,
                _ => false,
            };
            if is_fresh && !self.is_given_back(desk, till, number).await? {
                let leg = found.content.as_ref().and_then(|it| it.legs().next());
                return Ok(Fill { number, amount: leg.map_or(Amount::ZERO, |it| it.amount) });
            }
        }
        Ok(Fill { number: MAX_FILLS, amount: Amount::ZERO })
    }

    /// Gives the source what the errand has left in the till, so that it need not wait for that.
    async fn give_back(self, desk: &Desk, outcome: Option<&Transfer>) -> Result<(), Halt> {
        let name = self.till.name_in(self.id.scope.bucket());
        let [Some(till)] = desk.accounts([name.into()]).await? else { return Ok(()) };
        let fill = self.claim(desk, till.id, 0, LONGEST_STAY).await?;
        let mut surplus = i128::from(fill.amount.0);
        // What an old request put into the till may have gone back already.
        if let Some(Transfer { content: Some(content), legs, replayed, .. }) = outcome
            && let Some(first) = content.records().iter().find_map(|it| it.order())
            && (!replayed
                || fill.amount != Amount::ZERO
                || age_of(desk, first.id()).await? < LONGEST_STAY)
        {
            surplus += content.records().iter().map(|it| it.change_to(till.id)).sum::<i128>();
            let legs = content.legs().zip(legs).filter(|(leg, _)| leg.payer == till.id);
            let returned = legs.filter(|(_, status)| **status == LegStatus::Returned);
            surplus += returned.map(|(leg, _)| i128::from(leg.amount.0)).sum::<i128>();
        }
        // What the request itself put in went back with the first payment back.
        let brought = i128::from(fill.amount.0);
        for number in 0..fill.number {
            if surplus > brought && self.is_given_back(desk, till.id, number).await? {
                surplus = brought;
            }
        }
        if let Ok(amount @ 1..) = u64::try_from(surplus) {
            let id = self.back_key(till.id, fill.number);
            let payment = self.payment(id, self.till.source, Amount(amount));
            desk.until(WaitFor::Settled).write(payment).await?;
        }
        Ok(())
    }

    async fn is_given_back(self, desk: &Desk, till: AccountId, number: u8) -> Result<bool, Halt> {
        let (desk, id) = (desk.until(WaitFor::Settled), self.back_key(till, number));
        Ok(desk.replay(id, self.digest).await.map_err(Halt::aside)?.is_some())
    }

    fn fill_key(self, number: u8) -> ScopedKey {
        let key = own_key("fill", &(self.id, self.digest, number));
        ScopedKey { scope: self.till.source, key }
    }

    fn back_key(self, till: AccountId, number: u8) -> ScopedKey {
        ScopedKey { scope: till, key: own_key("give back", &(self.id, self.digest, number)) }
    }

    /// It has the errand's digest, since two attempts may differ on the amount.
    fn payment(self, id: ScopedKey, payee: AccountId, amount: Amount) -> KeyedRequest {
        let (payer, currency, reference) = (id.scope, self.currency, Reference::default());
        let step = Step::Pay(Leg { payer, payee, currency, amount, reference });
        KeyedRequest::new(id, self.digest, [step])
    }
}

/// How long before this call a payment was made.
async fn age_of(desk: &Desk, payment: OrderId) -> Result<Duration, Failure> {
    Ok(Duration::from_micros(desk.began.0.saturating_sub(desk.order(payment).await?.time.0)))
}

impl Halt {
    /// The same about a write that is not the caller's own, whose outcome the caller must not be shown.
    pub(super) fn aside(self) -> Self {
        if let Self::Unfinished(_) = self { Failure::Unavailable(None).into() } else { self }
    }

    fn is_transient(&self) -> bool {
        !matches!(self, Self::Failed(why) if !why.is_transient())
    }
}
