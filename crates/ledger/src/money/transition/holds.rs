//! The life of a hold, whose money is kept in an account that obeys nobody.
//!
//! Whatever changes or ends a hold first gives all of it back to its payer, with one nonce of the hold's
//! account. The payer then pays in what is to stay, and pays the payee. So a hold's money only ever goes
//! to its payer, a capture is a payment like any other, and the records show the hold before and after.

use super::{
    Execution, PriorState, Void,
    requests::{Running, Stop},
    steps::require,
};
use crate::{
    Account, AccountId, Amount, Currency, Decline, HoldFault, Leg, MAX_HOLD_CHANGES, Note, Opening,
    OrderId, Record, Reference, Role, Terms, Timestamp, Unused,
};

/// A hold that has not ended.
#[derive(Clone, Copy)]
pub(super) struct Live {
    id: OrderId,
    payer: AccountId,
    payee: AccountId,
    currency: Currency,
    amount: Amount,
    expires: Timestamp,
    changes: u16,
}

impl Live {
    fn kept_by(number: AccountId, account: &Account) -> Option<Self> {
        let Terms { currency, role: Role::Hold { payer_slot, payee, expires, changes }, .. } =
            account.terms
        else {
            return None;
        };
        let (id, payer) = (account.live_hold(number)?, number.bucket().account(payer_slot).ok()?);
        Some(Self { id, payer, payee, currency, amount: account.balance, expires, changes })
    }

    fn giving_back(self) -> Leg {
        let Self { id, payer: payee, currency, amount, .. } = self;
        Leg { payer: id.payer, payee, currency, amount, reference: Reference::default() }
    }
}

impl<A: PriorState> Execution<'_, A> {
    /// The slot of a hold that has ended is used again. Its nonce tells the holds apart.
    pub(super) fn hold(
        &mut self,
        running: &mut Running,
        leg: Leg,
        expires: Timestamp,
    ) -> Result<(), Stop> {
        self.check_payer(running, &leg)?;
        let has_ended = |it: Account| it.terms.role.is_hold() && it.balance == Amount::ZERO;
        let account = self.dealt(running, |slot| slot.is_none_or(has_ended))?;

        let role =
            Role::Hold { payer_slot: leg.payer.slot(), payee: leg.payee, expires, changes: 0 };
        let terms = Terms { currency: leg.currency, role, ..Terms::default() };
        match self.slot(account).after() {
            Some(ended) => self.slot(account).set(Some(Account { terms, ..ended })),
            None => self.create(Opening { account, owner: running.signer }, terms),
        }
        self.pay_here(Leg { payee: account, ..leg });
        Ok(())
    }

    /// Anybody may release a hold that has expired, since its payer may have a new owner by then.
    pub(super) fn release(&mut self, running: &mut Running, id: OrderId) -> Result<(), Stop> {
        let account = match self.local(running, id.payer) {
            Err(Unused::NoSuchAccount(_)) => return Err(Decline::NoSuchHold.into()),
            account => account?,
        };
        let hold = Live::kept_by(id.payer, &account).filter(|hold| hold.id == id);
        let hold = hold.ok_or(Decline::NoSuchHold)?;
        let payer = match running.time > hold.expires {
            true => self.local(running, hold.payer)?,
            false => self.owned(running, hold.payer)?,
        };
        require(payer.terms.currency == hold.currency, Decline::NoSuchHold)?;
        require(hold.changes == 0, HoldFault::Changed)?;

        self.pay_here(hold.giving_back());
        Ok(())
    }

    /// Nobody checks a piece's time, so all that expiry can do is give a payer its own money.
    pub(super) fn expire(&mut self, number: AccountId, time: Timestamp) -> Result<(), Void> {
        let account = self.resident(number)?.after().filter(|it| it.nonce < Account::LAST_NONCE);
        let hold = account.and_then(|it| Live::kept_by(number, &it));
        let hold = hold.filter(|it| time > it.expires).ok_or(Void::NotExpired)?;
        let payer = self.slot(hold.payer).after();
        require(payer.is_some_and(|it| it.could_take(hold.currency)), Void::NotExpired)?;

        self.pay_here(hold.giving_back());
        self.block.records.push(Record::Noted(Note::Expired(hold.id)));
        Ok(())
    }

    /// The hold `id`, if it is live and the signer owns its payer. Only a hold that has ended is a
    /// reason to decline, since one that is unknown may yet be placed.
    pub(super) fn own_hold(
        &mut self,
        running: &mut Running,
        id: OrderId,
        payer_slot: u32,
    ) -> Result<Live, Stop> {
        let payer = id.payer.bucket().account(payer_slot).map_err(|_| HoldFault::Unknown)?;
        let currency = self.owned(running, payer)?.terms.currency;
        let account = self.local(running, id.payer).ok().filter(|it| it.terms.role.is_hold());
        let account = account.ok_or(HoldFault::Unknown)?;

        let live = Live::kept_by(id.payer, &account);
        let first_unended = live.map_or(account.nonce, |it| it.id.nonce);
        require(id.nonce >= first_unended, Decline::NoSuchHold)?;
        let is_meant = |it: &Live| (it.id, it.payer, it.currency) == (id, payer, currency);
        Ok(live.filter(is_meant).ok_or(HoldFault::Unknown)?)
    }

    /// Only growth needs the payer's funds, so the hold of a frozen or overdrawn payer can be reduced.
    pub(super) fn adjust_hold(
        &mut self,
        running: &mut Running,
        hold: Live,
        (amount, expires): (Option<Amount>, Option<Timestamp>),
        may_grow: bool,
    ) -> Result<(), Stop> {
        let (amount, expires) = (amount.unwrap_or(hold.amount), expires.unwrap_or(hold.expires));
        if amount != Amount::ZERO {
            require(running.time <= hold.expires, Decline::Expired)?;
            require(
                may_grow || (amount <= hold.amount && expires <= hold.expires),
                HoldFault::Grows,
            )?;
        }
        if amount > hold.amount {
            let growth = amount.saturating_sub(hold.amount);
            self.owned(running, hold.payer)?.can_pay(hold.currency, growth)?;
        }
        self.renew(hold, amount, expires)
    }

    pub(super) fn capture(
        &mut self,
        running: &mut Running,
        hold: Live,
        (to, amount, reference): (Option<AccountId>, Option<Amount>, Reference),
        keep: bool,
    ) -> Result<(), Stop> {
        let Live { payer, payee, currency, expires, .. } = hold;
        require(running.time <= expires, Decline::Expired)?;
        let amount = amount.unwrap_or(hold.amount);
        let rest = hold.amount.checked_sub(amount).ok_or(HoldFault::Exceeded(hold.amount))?;

        self.renew(hold, if keep { rest } else { Amount::ZERO }, expires)?;
        if to == Some(payer) {
            return Ok(());
        }
        self.pay_leg(
            running,
            Leg { payer, payee: to.unwrap_or(payee), currency, amount, reference },
        )
    }

    /// Gives `hold` back, and holds `amount` under the same id, which its payer then has.
    fn renew(&mut self, hold: Live, amount: Amount, expires: Timestamp) -> Result<(), Stop> {
        let (stays, back) = (amount != Amount::ZERO, hold.giving_back());
        require(!stays || hold.changes < MAX_HOLD_CHANGES, HoldFault::TooManyChanges)?;

        self.pay_here(back);
        if stays {
            self.pay_here(Leg { payer: back.payee, payee: back.payer, amount, ..back });
            let (payer_slot, changes) = (hold.payer.slot(), hold.changes.saturating_add(1));
            let slot = self.slot(hold.id.payer);
            let mut account = slot.after().expect("it has just been paid");
            account.terms.role = Role::Hold { payer_slot, payee: hold.payee, expires, changes };
            slot.set(Some(account));
        }
        Ok(())
    }
}
