//! Paying with the money of an account in another bucket, as an exchange and an overdraft do.
//!
//! A request debits only its own bucket. So the other account, the **source**, has a **till** there.
//! The source first puts in what the request needs, and afterwards gets back what it did not use.
//! Each request brings its own money. One that still finds its till short is void, so its key stays
//! free, and it brings the money anew.
//!
//! All that is in a till is its source's, and whatever is left there [goes back](super::leftovers).

use std::time::Duration;

use kedge_ledger::{
    AccountId, Amount, Currency, Digest, Key, KeyedRequest, Leg, OrderId, Reference, ScopedKey,
    Step, Till,
};

use super::{
    Keyed, NewAccount,
    accounts::open,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, LegStatus, Status, Task, Transfer, TransferId, WaitFor,
    kind::own_key, limits::MAX_TIMEOUT, task::request,
};

/// No call gives back money that has been in a till for longer, since that may have gone back already.
pub(super) const LONGEST_STAY: Duration = MAX_TIMEOUT.saturating_add(Duration::from_secs(30));
/// How often one call finds its till short before it tells its caller to try again.
const MAX_TRIES: usize = 16;

/// A caller's request that a till pays for.
#[derive(Clone, Copy)]
pub(super) struct Errand<'a> {
    pub(super) id: ScopedKey,
    pub(super) digest: Digest,
    pub(super) till: Till,
    pub(super) currency: Currency,
    /// Shown on the source's statement, beside its payments to and from the till.
    pub(super) reference: Reference,
    /// The caller's, which those payments carry too.
    pub(super) metadata: &'a [u8],
}

/// One of an errand's payments into its till.
#[derive(Clone, Copy)]
struct Fill {
    number: u32,
    /// What it brought, or nothing if it has yet to be made.
    amount: Amount,
    /// The payment that brought it.
    payment: Option<OrderId>,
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
    let need = || async {
        let [customer, payees @ ..] =
            desk.accounts([sell.payer, sell.payee, buy.payee].map(Into::into)).await?;
        let customer = customer.ok_or(Failure::NoSuchAccount(sell.payer))?.account;
        for (leg, payee) in [sell, buy].into_iter().zip(payees) {
            if !payee.is_some_and(|it| it.account.takes(leg.currency)) {
                return Err(Failure::NoSuchPayee(leg.payee));
            }
        }
        if !desk.custodian().is_ok_and(|custodian| customer.obeys(custodian)) {
            return Err(Failure::NotAllowed(sell.payer));
        }
        // The dealer's money stays where it is if the first leg is going to be declined.
        Ok(customer.can_pay(sell.currency, sell.amount).map_or(Amount::ZERO, |()| buy.amount))
    };
    let till = Till { source: buy.payer, is_for_credit: false };
    let Leg { currency, reference, .. } = buy;
    let errand = Errand { id, digest, till, currency, reference, metadata: &keyed.metadata };
    let steps = |payer| [sell, Leg { payer, ..buy }].map(Step::Pay);
    let with_till = |till| request(id.scope, digest, steps(till), keyed.clone());
    Ok(Answer::Transfer(errand.run(&desk, need, with_till).await?))
}

impl Errand<'_> {
    /// Fills the till with what the request will `need`, writes the request, and gives the rest back.
    /// A refused call gives nothing back, since another attempt with its key may count on that money.
    pub(super) async fn run<F: Future<Output = Result<Amount, Failure>>>(
        self,
        desk: &Desk,
        need: impl Fn() -> F,
        with_till: impl Fn(AccountId) -> KeyedRequest,
    ) -> Result<Transfer, Halt> {
        let outcome = match desk.replay(self.id, self.digest).await? {
            Some(outcome) => outcome,
            None => self.write(desk, need, with_till).await?,
        };
        // The till had just what such an exchange has paid out.
        if outcome.status == Status::Credited {
            return Ok(outcome);
        }
        match self.give_back(desk, &outcome).await {
            Err(halt) if halt.is_transient() => Err(Halt::Unfinished(Box::new(outcome))),
            _ => Ok(outcome),
        }
    }

    /// The need is worked out for each try, since a racing request may have changed it.
    async fn write<F: Future<Output = Result<Amount, Failure>>>(
        self,
        desk: &Desk,
        need: impl Fn() -> F,
        with_till: impl Fn(AccountId) -> KeyedRequest,
    ) -> Result<Transfer, Halt> {
        for _ in 0..MAX_TRIES {
            let filled = async { self.fill(desk, need().await?).await }.await;
            let till = filled.as_ref().ok().copied();
            match desk.write_or_replay((self.id, self.digest), filled.map(&with_till)).await {
                Err(halt) if till.is_some_and(|till| halt.blames(till)) => {}
                outcome => return outcome,
            }
        }
        Err(Failure::Unavailable(None).into())
    }

    /// Gives the till, once the money is in it or another attempt has used the caller's key.
    async fn fill(self, desk: &Desk, need: Amount) -> Result<AccountId, Halt> {
        let (till, source) = (self.open_till(desk, need).await?, self.till.source);
        if need == Amount::ZERO {
            return Ok(till);
        }
        let (mut first, credited) = (0, desk.until(WaitFor::Credited));
        for _ in 0..MAX_TRIES {
            let Fill { number, amount, .. } = self.claim(desk, till, first).await?;
            first = number + 1;
            if amount == Amount::ZERO {
                let payment = self.payment(self.fill_key(number), till, need);
                let can_pay = desk.account(source).await?.account.can_pay(self.currency, need);
                let id = (payment.id, self.digest);
                let made = can_pay.map(|()| payment).or(Err(Failure::CannotFund(source).into()));
                let paid = credited.write_or_replay(id, made).await.map_err(Halt::aside)?;
                if paid.status != Status::Credited {
                    continue;
                }
            } else if amount < need {
                self.pay_back(desk, till, number, amount).await.map_err(Halt::aside)?;
                continue;
            }
            if desk.account(till).await?.account.balance >= need
                || desk.replay(self.id, self.digest).await?.is_some()
            {
                return Ok(till);
            }
        }
        Err(Failure::Unavailable(None).into())
    }

    async fn open_till(self, desk: &Desk, need: Amount) -> Result<AccountId, Halt> {
        let (Self { till: Till { source, .. }, currency, .. }, custodian) =
            (self, desk.custodian()?);
        let name = self.till.name_in(self.id.scope.bucket());
        let [till, funds] = desk.accounts([name.into(), source.into()]).await?;
        let funds = funds.ok_or(Failure::NoSuchAccount(source))?.account;
        // A closed source could not be given anything back, and a freeze covers its tills' money too.
        if !funds.takes(currency) || (funds.terms.is_frozen && need != Amount::ZERO) {
            return Err(Failure::CannotFund(source).into());
        }
        let till = match till {
            Some(till) => till,
            // A name is taken for good, so only the source's own custodian may take this one.
            None if !funds.obeys(custodian) => return Err(Failure::NotOwner(source).into()),
            None => {
                let till = NewAccount { name, currency, owner: None, metadata: Vec::new() };
                open(&desk.until(WaitFor::Acknowledged), till).await?.0
            }
        };
        let is_stuck = till.account.terms.is_frozen && need != Amount::ZERO;
        if !till.account.obeys(custodian) || !till.account.takes(currency) || is_stuck {
            return Err(Failure::NotAllowed(till.id).into());
        }
        Ok(till.id)
    }

    /// The last fill from number `first` on, if its money is still the errand's, or else the next to
    /// make. It waits for one that is on its way. A fill is made only once those before it are spent.
    async fn claim(self, desk: &Desk, till: AccountId, first: u32) -> Result<Fill, Halt> {
        let read = async |number, wait_for| {
            let id = self.fill_key(number);
            desk.until(wait_for).replay(id, self.digest).await.map_err(Halt::aside)
        };
        // The stride doubles, so that a key with many spent fills takes few reads.
        let (mut next, mut stride, mut last) = (first, 1, None);
        while stride > 0 {
            match read(next + stride - 1, WaitFor::Acknowledged).await? {
                Some(found) => {
                    (next, stride, last) = (next + stride, next + stride - first, Some(found))
                }
                None => stride /= 2,
            }
        }
        if last.as_ref().is_some_and(|it| it.status == Status::InFlight) {
            last = read(next - 1, WaitFor::Credited).await?;
        }
        if let Some(Transfer {
            status: Status::Credited, id: TransferId::Nonce(id), content, ..
        }) = last
            && !self.is_given_back(desk, till, next - 1).await?
        {
            let leg = content.as_ref().and_then(|it| it.legs().next());
            let amount = leg.map_or(Amount::ZERO, |it| it.amount);
            return Ok(Fill { number: next - 1, amount, payment: Some(id) });
        }
        Ok(Fill { number: next, amount: Amount::ZERO, payment: None })
    }

    /// Gives the source what the errand has left in the till, so that it need not wait for that.
    async fn give_back(self, desk: &Desk, outcome: &Transfer) -> Result<(), Halt> {
        let name = self.till.name_in(self.id.scope.bucket());
        let [till] = desk.accounts([name.into()]).await?;
        let Some(till) = till else { return Ok(()) };
        let mut fill = self.claim(desk, till.id, 0).await?;
        if let Some(payment) = fill.payment
            && outcome.replayed
            && age_of(desk, payment).await? >= LONGEST_STAY
        {
            fill.amount = Amount::ZERO;
        }
        let mut surplus = i128::from(fill.amount.0);
        // What an old request put into the till may have gone back already.
        if let Transfer { content: Some(content), legs, replayed, .. } = outcome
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
            self.pay_back(desk, till.id, fill.number, Amount(amount)).await?;
        }
        Ok(())
    }

    /// Pays the source as much of `due` as the till has. A racing request may have lent the rest.
    async fn pay_back(
        self,
        desk: &Desk,
        till: AccountId,
        number: u32,
        due: Amount,
    ) -> Result<(), Halt> {
        let (desk, id) = (desk.until(WaitFor::Settled), self.back_key(till, number));
        for _ in 0..MAX_TRIES {
            let amount = due.min(desk.account(till).await?.account.balance);
            if amount == Amount::ZERO {
                return desk.replay(id, self.digest).await.map(drop);
            }
            match desk.write(self.payment(id, self.till.source, amount)).await {
                Err(halt) if halt.blames(till) => {}
                paid => return paid.map(drop),
            }
        }
        Ok(())
    }

    async fn is_given_back(self, desk: &Desk, till: AccountId, number: u32) -> Result<bool, Halt> {
        let (desk, id) = (desk.until(WaitFor::Settled), self.back_key(till, number));
        Ok(desk.replay(id, self.digest).await.map_err(Halt::aside)?.is_some())
    }

    fn fill_key(self, number: u32) -> ScopedKey {
        ScopedKey { scope: self.till.source, key: self.key("fill", number) }
    }

    fn back_key(self, till: AccountId, number: u32) -> ScopedKey {
        ScopedKey { scope: till, key: self.key("give back", number) }
    }

    /// The keys that ledgers hold have a small number as one byte.
    fn key(self, purpose: &str, number: u32) -> Key {
        match u8::try_from(number) {
            Ok(small) => own_key(purpose, &(self.id, self.digest, small)),
            Err(_) => own_key(purpose, &(self.id, self.digest, number)),
        }
    }

    /// It has the errand's digest, since two attempts may differ on the amount.
    fn payment(self, id: ScopedKey, payee: AccountId, amount: Amount) -> KeyedRequest {
        let (payer, currency, reference) = (id.scope, self.currency, self.reference);
        let step = Step::Pay(Leg { payer, payee, currency, amount, reference });
        KeyedRequest {
            metadata: self.metadata.to_vec(),
            ..KeyedRequest::new(id, self.digest, [step])
        }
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

    /// Whether the request was void because `till` could not do its part.
    fn blames(&self, till: AccountId) -> bool {
        matches!(*self, Self::Failed(Failure::NotAllowed(id) | Failure::NotOwner(id)) if id == till)
    }

    fn is_transient(&self) -> bool {
        !matches!(self, Self::Failed(why) if !why.is_transient())
    }
}
