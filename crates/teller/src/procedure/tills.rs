//! Paying with the money of an account in another bucket, where no entry can travel there: below level 6,
//! for a dealer with a key of its own, and for a funded overdraft.
//!
//! Such a request debits only its own bucket. So the other account, the **source**, has a **till** there.
//! The source first puts in what the request needs, and afterwards gets back what it did not use.
//! Each request brings its own money. One that still finds its till short is void, so its key stays
//! free, and it brings the money anew.
//!
//! All that is in a till is its source's, and whatever is left there [goes back](super::leftovers).

use std::time::Duration;

use kedge_ledger::{
    AccountId, AccountName, Amount, BUCKETS, Currency, Digest, Key, KeyedRequest, Leg, OrderId,
    Reference, ScopedKey, Step, Till, Timestamp,
};
use kedge_service::Holder;

use super::{
    NewAccount,
    accounts::open,
    desk::{Desk, Halt},
    leftovers::has_gone_back,
};
use crate::{
    Failure, Kind, LegStatus, Status, Transfer, TransferId, WaitFor,
    kind::{own_key, shortened},
    limits::MAX_TIMEOUT,
};

/// No money is taken for a leftover until it has been in a till for longer. Every call ends sooner.
pub(super) const LONGEST_STAY: Duration = MAX_TIMEOUT.saturating_add(Duration::from_secs(30));
/// How often one call finds its till short before it tells its caller to try again.
const MAX_TRIES: u32 = 16;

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
}

impl Errand<'_> {
    /// Fills the till with what the request will `need`, writes the request, and gives the rest back.
    pub(super) async fn run<F: Future<Output = Result<Amount, Failure>>>(
        self,
        desk: &Desk,
        need: impl Fn() -> F,
        with_till: impl Fn(AccountId) -> KeyedRequest,
    ) -> Result<Transfer, Halt> {
        let outcome = match desk.replay(self.id, self.digest).await.transpose() {
            Some(outcome) => outcome,
            None => self.write(desk, need, with_till).await,
        };
        self.conclude(desk, outcome).await
    }

    /// Gives the `outcome`, once the source has what its request did not use.
    pub(super) async fn conclude(
        self,
        desk: &Desk,
        outcome: Result<Transfer, Halt>,
    ) -> Result<Transfer, Halt> {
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

    /// The need is worked out for each try, since a racing request may have changed it.
    pub(super) async fn write<F: Future<Output = Result<Amount, Failure>>>(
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
        let mut first = 0;
        for _ in 0..MAX_TRIES {
            let Fill { number, mut amount } = self.claim(desk, till, first).await?;
            first = number + 1;
            if amount == Amount::ZERO {
                let payment = self.payment(self.fill_key(number), till, need);
                let can_pay = desk.account(source).await?.account.can_pay(self.currency, need);
                let id = (payment.id, self.digest);
                let made = can_pay.map(|()| payment).or(Err(Failure::CannotFund(source).into()));
                let paid = desk.until(WaitFor::Credited).write_or_replay(id, made).await;
                amount = brought_by(&paid.map_err(Halt::aside)?);
            }
            if amount == Amount::ZERO {
                continue;
            }
            if amount < need {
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
        let (name, [till, funds]) = self.find_till(desk).await?;
        let funds = funds.ok_or(Failure::NoSuchAccount(source))?;
        let may_spend = need != Amount::ZERO || !self.till.is_for_credit;
        // A closed source could not be given anything back, and a freeze covers its tills' money too.
        if !funds.account.takes(currency) || (funds.account.terms.is_frozen && may_spend) {
            return Err(Failure::CannotFund(source).into());
        }
        let till = match till {
            Some(till) => till,
            // A name is taken for good, so only a teller that can fill this till may take its name.
            None if !desk.signs_for(&funds).await => return Err(Failure::NotOwner(source).into()),
            None => {
                let till = NewAccount::new(name, currency);
                open(&desk.until(WaitFor::Acknowledged), till).await?.0
            }
        };
        let is_stuck = till.account.terms.is_frozen && may_spend;
        if !till.account.obeys(custodian) || !till.account.takes(currency) || is_stuck {
            return Err(Failure::NotAllowed(till.id).into());
        }
        Ok(till.id)
    }

    /// The name of the custodian's till, and the till if it is open, and then the source if that is wanted.
    /// A former custodian's till keeps its name, so the next takes another that gives the same bucket.
    async fn find_till<const N: usize>(
        self,
        desk: &Desk,
    ) -> Result<(AccountName, [Option<Holder>; N]), Failure> {
        let mut name = self.till.name_in(self.id.scope.bucket());
        loop {
            let both = [name.into(), self.till.source.into()];
            let found = desk.accounts::<N>(std::array::from_fn(|index| both[index])).await?;
            let is_foreign = |it: Holder| desk.custodian().is_ok_and(|key| !it.account.obeys(key));
            match name.0[1].checked_add((BUCKETS >> 8) as u8) {
                Some(next) if found[0].is_some_and(is_foreign) => name.0[1] = next,
                _ => return Ok((name, found)),
            }
        }
    }

    /// The last fill from number `first` on, if its money is still the errand's, or else the next to
    /// make. It waits for one that is on its way. A fill is made only once those before it are spent.
    async fn claim(self, desk: &Desk, till: AccountId, first: u32) -> Result<Fill, Halt> {
        // The stride doubles, so that a key with many spent fills takes few reads.
        let (mut next, mut stride) = (first, 1);
        while stride > 0 {
            match self.read_fill(desk, next + stride - 1, WaitFor::Acknowledged).await {
                Err(halt) if !halt.is_for_old_key() => return Err(halt),
                Ok(None) => stride /= 2,
                _ => (next, stride) = (next + stride, next + stride - first),
            }
        }
        if next > first {
            let amount = self.left_of(desk, till, next - 1).await?;
            if amount != Amount::ZERO {
                return Ok(Fill { number: next - 1, amount });
            }
        }
        Ok(Fill { number: next, amount: Amount::ZERO })
    }

    /// What the fill with this `number` brought, unless that has gone back to the source.
    async fn left_of(self, desk: &Desk, till: AccountId, number: u32) -> Result<Amount, Halt> {
        let found = self.read_fill(desk, number, WaitFor::Acknowledged).await;
        if found.as_ref().is_err_and(Halt::is_for_old_key) {
            return Ok(Amount::ZERO);
        }
        let fill = match found? {
            Some(Transfer { status: Status::InFlight, .. }) => {
                self.read_fill(desk, number, WaitFor::Credited).await?
            }
            Some(fill @ Transfer { id: TransferId::Nonce(id), .. }) => {
                is_in(desk, till, id).await?.then_some(fill)
            }
            _ => None,
        };
        match fill {
            Some(fill) if !self.is_given_back(desk, till, number).await? => Ok(brought_by(&fill)),
            _ => Ok(Amount::ZERO),
        }
    }

    async fn read_fill(
        self,
        desk: &Desk,
        number: u32,
        wait_for: WaitFor,
    ) -> Result<Option<Transfer>, Halt> {
        desk.until(wait_for).replay(self.fill_key(number), self.digest).await.map_err(Halt::aside)
    }

    /// Gives the source what the errand has left in the till, so that it need not wait for that.
    async fn give_back(self, desk: &Desk, outcome: Option<&Transfer>) -> Result<(), Halt> {
        let (_, [Some(till)]) = self.find_till(desk).await? else { return Ok(()) };
        let fill = self.claim(desk, till.id, 0).await?;
        // An attempt may have passed over a fill that was too old or too small for it.
        let mut withheld = 0;
        for number in fill.number.saturating_sub(MAX_TRIES)..fill.number {
            let left = self.left_of(desk, till.id, number).await?;
            if left != Amount::ZERO {
                self.pay_back(desk, till.id, number, left).await?;
            } else if fill.amount != Amount::ZERO {
                withheld += self.withheld_of(desk, till.id, number).await?;
            }
        }
        let mut surplus = i128::from(fill.amount.0);
        // What an old request put into the till may have gone back already.
        if let Some(Transfer { content: Some(content), legs, replayed, .. }) = outcome
            && let Some(first) = content.records().iter().find_map(|it| it.order())
            && (!replayed
                || fill.amount != Amount::ZERO
                || is_in(desk, till.id, first.id()).await?)
        {
            surplus += content.records().iter().map(|it| it.change_to(till.id)).sum::<i128>();
            let legs = content.legs().zip(legs).filter(|(leg, _)| leg.payer == till.id);
            let returned = legs.filter(|(_, status)| **status == LegStatus::Returned);
            surplus += returned.map(|(leg, _)| i128::from(leg.amount.0)).sum::<i128>();
        }
        // A racing attempt may have charged the request's spending to an earlier fill.
        surplus += withheld.min(i128::from(fill.amount.0) - surplus).max(0);
        // What the request itself put in went back with the last payment back.
        if fill.amount == Amount::ZERO
            && surplus > 0
            && let Some(last) = fill.number.checked_sub(1)
            && self.is_given_back(desk, till.id, last).await?
        {
            return Ok(());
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

    /// How much less than a fill brought has gone back, if any has.
    async fn withheld_of(self, desk: &Desk, till: AccountId, number: u32) -> Result<i128, Halt> {
        let (settled, id) = (desk.until(WaitFor::Settled), self.back_key(till, number));
        let Ok(Some(back)) = settled.replay(id, self.digest).await else { return Ok(0) };
        let fill = self.read_fill(desk, number, WaitFor::Acknowledged).await?;
        Ok(fill.map_or(0, |it| i128::from(brought_by(&it).0) - i128::from(brought_by(&back).0)))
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
            Ok(small) => own_key(purpose, &(self.id, shortened(self.digest), small)),
            Err(_) => own_key(purpose, &(self.id, shortened(self.digest), number)),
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

/// Whether `request` looks like a teller's own payment into or out of a till. That is a plain payment
/// with the digest of its errand, or of its key if it is a leftover. A caller's can look so by chance.
pub(super) fn may_serve_a_till(request: &KeyedRequest) -> bool {
    let is_marked = matches!(Kind::marked_in(request.digest), Some(Kind::Exchange | Kind::Update));
    Kind::of(request).is_none() && (is_marked || request.digest == Digest::of(&request.id.key.0))
}

pub(super) async fn has_a_till(desk: &Desk, parties: [AccountId; 2]) -> Result<bool, Failure> {
    let holders = desk.accounts(parties.map(Into::into)).await?;
    Ok(holders.iter().flatten().any(|it| it.account.till().is_some()))
}

/// What a payment has put into a till.
fn brought_by(fill: &Transfer) -> Amount {
    let leg = fill.content.as_ref().and_then(|it| it.legs().next());
    leg.filter(|_| fill.status == Status::Credited).map_or(Amount::ZERO, |leg| leg.amount)
}

/// Whether a call may take it that the money of `payment` is still in `till`.
async fn is_in(desk: &Desk, till: AccountId, payment: OrderId) -> Result<bool, Halt> {
    let paid = desk.order(payment).await?.time;
    let safe_until = Timestamp(paid.0.saturating_add(LONGEST_STAY.as_micros() as u64));
    Ok(desk.began < safe_until || !has_gone_back(desk, till, safe_until).await?)
}

impl Halt {
    /// Whether the key was used before a restore. What such a fill brought is left over.
    pub(super) fn is_for_old_key(&self) -> bool {
        matches!(self, Self::Failed(why) if why.effect().is_some())
    }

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
