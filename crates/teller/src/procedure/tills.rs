//! Paying with the money of an account in another bucket, as an exchange and an overdraft do.
//!
//! A request debits only its own bucket. So the other account, the **source**, has a **till** there.
//! The source first puts in what the request needs, and afterwards gets back what it did not use.
//! Each request brings its own money, so none is declined for another's sake. If a teller stops
//! between these steps, the money waits in the source's till until the request is sent again.

use kedge_ledger::{
    AccountId, AccountName, Amount, BucketId, Currency, Digest, KeyedRequest, Leg, Reference,
    ScopedKey, Step,
};

use super::{
    Keyed, NewAccount,
    accounts::open,
    desk::{Desk, Halt},
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, LegStatus, Status, Task, Transfer, WaitFor,
    kind::own_key, task::request,
};

/// The middle of a till's name. A caller's name is a hash, and so never has it.
const TAG: [u8; 8] = *b"\0a till\0";
/// The most tries at one payment into or out of a till, if its payer keeps running short just then.
const MAX_TRIES: u8 = 16;

/// An account of the custodian's that keeps some of another account's money in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Till {
    /// Whose money it keeps.
    pub source: AccountId,
    /// Whether it lends to overdrafts. If not, it pays exchanges.
    pub is_for_credit: bool,
}

/// A caller's request that a till pays for.
#[derive(Clone, Copy)]
pub(super) struct Errand {
    pub(super) id: ScopedKey,
    pub(super) digest: Digest,
    pub(super) till: Till,
    pub(super) currency: Currency,
}

/// How far an errand's till has been filled.
enum Filling {
    /// The number of the try, and what it brought.
    Done(u8, Amount),
    /// The number of the next try.
    Due(u8),
}

impl Till {
    /// The till that has this name, if it is a till's.
    pub fn named(AccountName(name): AccountName) -> Option<Self> {
        let number = u128::from_be_bytes(name) as u64;
        let source = AccountId::new(number << 24 >> 24).ok()?;
        (name[2..10] == TAG).then_some(Self { source, is_for_credit: name[10] == 1 })
    }

    fn name_in(self, bucket: BucketId) -> AccountName {
        let mut name = u128::from(self.source.get()).to_be_bytes();
        name[2..10].copy_from_slice(&TAG);
        name[10] = self.is_for_credit.into();
        AccountName(name).in_bucket(bucket)
    }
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
    /// Fills the till with what the request will `need`, writes the request, and evens the till up.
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
            Ok(it) => match self.even_up(desk, Some(&it)).await {
                Err(halt) if halt.is_transient() => Err(Halt::Unfinished(Box::new(it))),
                _ => Ok(it),
            },
            Err(Halt::Failed(why)) if !why.is_transient() => {
                let tidied = match why {
                    Failure::KeyReused => self.even_up(desk, None).await,
                    _ => self.withdraw(desk).await,
                };
                match tidied {
                    Err(halt) if halt.is_transient() => Err(Failure::Unavailable(None).into()),
                    _ => Err(why.into()),
                }
            }
            Err(halt) => Err(halt),
        }
    }

    /// Gives the till, once the money is in it.
    async fn fill(self, desk: &Desk, need: Amount) -> Result<AccountId, Halt> {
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
        while need != Amount::ZERO
            && let Filling::Due(attempt) = self.filling(desk, till.id).await?
        {
            let funds = desk.account(source).await?.account;
            let spendable = funds.balance.saturating_sub(funds.terms.role.overdue());
            if funds.terms.is_frozen || spendable < need || attempt == MAX_TRIES {
                // Another attempt's payment may be what emptied the source.
                let Filling::Due(_) = self.filling(desk, till.id).await? else { break };
                return Err(Failure::CannotFund(source).into());
            }
            let payment = self.payment(self.fill_key(attempt), till.id, need);
            let paid = desk.until(WaitFor::Credited).write(payment).await.map_err(Halt::aside)?;
            if paid.status == Status::Credited {
                break;
            }
        }
        Ok(till.id)
    }

    /// Waits for a payment into the till that is on its way.
    async fn filling(self, desk: &Desk, till: AccountId) -> Result<Filling, Halt> {
        let desk = desk.until(WaitFor::Credited);
        for attempt in 0..MAX_TRIES {
            match desk.replay(self.fill_key(attempt), self.digest).await.map_err(Halt::aside)? {
                None => return Ok(Filling::Due(attempt)),
                Some(Transfer { status: Status::Credited, content: Some(content), .. }) => {
                    if self.next_try(&desk, self.withdrawal_key(till, attempt)).await?.is_some() {
                        let amount = content.legs().next().map_or(Amount::ZERO, |it| it.amount);
                        return Ok(Filling::Done(attempt, amount));
                    }
                }
                Some(_) => {}
            }
        }
        Ok(Filling::Due(MAX_TRIES))
    }

    /// Gives back what was brought for a request that is refused, as when its payee has just closed.
    /// The caller's key is still free, so a later attempt fills the till anew.
    async fn withdraw(self, desk: &Desk) -> Result<(), Halt> {
        let name = self.till.name_in(self.id.scope.bucket());
        let [Some(till)] = desk.accounts([name.into()]).await? else { return Ok(()) };
        if let Filling::Done(attempt, amount) = self.filling(desk, till.id).await? {
            let id = self.withdrawal_key(till.id, attempt);
            self.insist(desk, id, self.till.source, amount).await?;
        }
        Ok(())
    }

    /// Leaves the till as it was before the errand. The caller's key is used by now, so the sum is fixed.
    async fn even_up(self, desk: &Desk, outcome: Option<&Transfer>) -> Result<(), Halt> {
        let name = self.till.name_in(self.id.scope.bucket());
        let [Some(till)] = desk.accounts([name.into()]).await? else { return Ok(()) };
        let mut surplus = match self.filling(desk, till.id).await? {
            Filling::Done(_, amount) => i128::from(amount.0),
            Filling::Due(_) => 0,
        };
        if let Some(Transfer { content: Some(content), legs, .. }) = outcome {
            surplus += content.records().iter().map(|it| it.change_to(till.id)).sum::<i128>();
            let legs = content.legs().zip(legs).filter(|(leg, _)| leg.payer == till.id);
            let returned = legs.filter(|(_, status)| **status == LegStatus::Returned);
            surplus += returned.map(|(leg, _)| i128::from(leg.amount.0)).sum::<i128>();
        }
        // It is short only if two changes of one account's limit have raced.
        let (payer, payee) =
            if surplus > 0 { (till.id, self.till.source) } else { (self.till.source, till.id) };
        let amount = Amount(surplus.unsigned_abs().try_into().unwrap_or(u64::MAX));
        let id = ScopedKey { scope: payer, key: own_key("even up", &(self.id, self.digest)) };
        if amount != Amount::ZERO {
            self.insist(desk, id, payee, amount).await?;
        }
        Ok(())
    }

    /// Makes a payment once. A try can be declined or come back, as when a racing change of limit has
    /// used the till's money and is about to replace it. Each try lasts until it is final, which gives
    /// that time. While a party is frozen or closed, the tries are saved for a later attempt.
    async fn insist(
        self,
        desk: &Desk,
        id: ScopedKey,
        payee: AccountId,
        amount: Amount,
    ) -> Result<(), Halt> {
        let desk = desk.until(WaitFor::Settled);
        while let Some(attempt @ ..MAX_TRIES) = self.next_try(&desk, id).await? {
            let [from, to] = desk.accounts([id.scope, payee].map(Into::into)).await?;
            if from.is_none_or(|it| it.account.terms.is_frozen)
                || to.is_none_or(|it| !it.account.takes(self.currency))
            {
                break;
            }
            let paid = desk.write(self.payment(key_of_try(id, attempt), payee, amount)).await?;
            if paid.status == Status::Credited {
                break;
            }
        }
        Ok(())
    }

    /// The number of the next try at the payment `id`, unless one has been credited.
    async fn next_try(self, desk: &Desk, id: ScopedKey) -> Result<Option<u8>, Halt> {
        for attempt in 0..MAX_TRIES {
            match desk.replay(key_of_try(id, attempt), self.digest).await.map_err(Halt::aside)? {
                None => return Ok(Some(attempt)),
                Some(it) if it.status == Status::Credited => return Ok(None),
                Some(_) => {}
            }
        }
        Ok(Some(MAX_TRIES))
    }

    fn fill_key(self, attempt: u8) -> ScopedKey {
        let key = own_key("fill", &(self.id, self.digest, attempt));
        ScopedKey { scope: self.till.source, key }
    }

    fn withdrawal_key(self, till: AccountId, attempt: u8) -> ScopedKey {
        ScopedKey { scope: till, key: own_key("withdraw", &(self.id, self.digest, attempt)) }
    }

    /// It has the errand's digest, since two attempts may differ on the amount.
    fn payment(self, id: ScopedKey, payee: AccountId, amount: Amount) -> KeyedRequest {
        let (payer, currency, reference) = (id.scope, self.currency, Reference::default());
        let step = Step::Pay(Leg { payer, payee, currency, amount, reference });
        KeyedRequest::new(id, self.digest, [step])
    }
}

fn key_of_try(ScopedKey { scope, key }: ScopedKey, attempt: u8) -> ScopedKey {
    ScopedKey { scope, key: own_key("try", &(key, attempt)) }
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
