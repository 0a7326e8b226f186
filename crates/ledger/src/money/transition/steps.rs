//! What each step of a request does.
//!
//! For each operation of its weight, a step looks at two accounts at most, and leaves two records at
//! most. It reaches an account only
//! in ways that save it first, so that a later step's failure can put it back.

use super::{
    Execution, PriorState,
    requests::{Running, Stop},
};
use crate::{
    Account, AccountId, Amount, Assumption, Currency, Decline, Label, Leg, Name, Opening, OrderId,
    Record, Reference, Role, Sequence, Step, Terms, Ticket, Transfer, Unused,
};

impl<A: PriorState> Execution<'_, A> {
    pub(super) fn step(&mut self, running: &mut Running, step: &Step) -> Result<(), Stop> {
        let rights = running.rights;
        match *step {
            Step::Pay(leg) => self.pay_leg(running, leg),
            Step::Sweep { payer, payee, currency, reference } => {
                let account = self.owned(running, payer)?;
                account.can_pay(currency, Amount::ZERO)?;
                let amount = account.balance.saturating_sub(account.terms.role.lent());
                if amount == Amount::ZERO {
                    return Ok(());
                }
                self.pay_leg(running, Leg { payer, payee, currency, amount, reference })
            }
            Step::Hold { leg, expires } => self.hold(running, leg, expires),
            Step::Release(hold) => self.release(running, hold),
            Step::Limit { account, till, limit } => self.set_limit(running, account, till, limit),
            Step::Rekey(id, owner) => {
                // A freeze must hold against whoever has stolen the owner's key.
                let account = self.local(running, id)?;
                let may =
                    rights.recover || (account.obeys(running.signer) && !account.terms.is_frozen);
                self.change(running, id, may, |account| account.owner = owner)
            }
            Step::Open { owner, currency, name } => {
                require(rights.open, Unused::NotAllowed(running.scope))?;
                let account = self.dealt(running, Option::is_none)?;
                let terms = Terms { currency, name: name.into(), ..Terms::default() };
                self.create(Opening { account, owner }, terms);
                Ok(())
            }
            Step::Freeze(id, is_frozen) => {
                self.change(running, id, rights.freeze, |it| it.terms.is_frozen = is_frozen)
            }
            Step::Close(id, is_closed) => {
                let assumes = running.assumes;
                self.change(running, id, rights.freeze, |it| {
                    close(&mut it.terms, is_closed, assumes)
                })
            }
            Step::Compute { leg, measure, less } => self.pay_computed(running, leg, measure, less),
            Step::Check { account, at_least, at_most } => {
                self.check(running, account, at_least, at_most)
            }
            Step::OpenChild { parent, label, currency } => {
                self.open_child(running, parent, label, currency)
            }
            Step::Adjust { hold, payer_slot, amount, expires, may_grow } => {
                let hold = self.own_hold(running, hold, payer_slot)?;
                self.adjust_hold(running, hold, (amount, expires), may_grow)
            }
            Step::Capture { hold, payer_slot, to, amount, reference, keep } => {
                let hold = self.own_hold(running, hold, payer_slot)?;
                let amount = amount.map(|it| Amount(it.get()));
                self.capture(running, hold, (to, amount, reference), keep)
            }
            Step::RemoteDebits(id, is_on) => {
                let opened = running.made.map(|made| made.payer).filter(|_| id.is_none());
                let id = id.or(opened).ok_or(Unused::NotAllowed(running.scope))?;
                let may = opened.is_some() || self.may_configure(running, id)?;
                self.change(running, id, may, |it| it.terms.remote_debits = is_on)
            }
            Step::Max(id, max) => {
                let may = self.may_configure(running, id)?;
                let role = self.local(running, id)?.terms.role.with_max(max);
                let role = role.ok_or(Unused::NotAllowed(id))?;
                self.change(running, id, may, |it| it.terms.role = role)
            }
            Step::Min(id, limit) => self.set_min(running, id, limit),
            Step::Convert { account, lender, lent } => {
                self.convert(running, (account, lender), lent)
            }
        }
    }

    /// Whether the signer may set who debits `id`, and its ceiling. A freeze must hold against whoever has
    /// stolen the owner's key.
    fn may_configure(&mut self, running: &mut Running, id: AccountId) -> Result<bool, Unused> {
        let account = self.owned(running, id)?;
        Ok((running.rights.freeze || !account.terms.is_frozen) && account.till().is_none())
    }

    pub(super) fn pay_leg(&mut self, running: &mut Running, leg: Leg) -> Result<(), Stop> {
        self.check_payer(running, &leg)?;
        self.pay_from_funds(running, leg)
    }

    /// Makes a payment whose payer has been saved, and has the money on hand.
    #[inline]
    pub(super) fn pay_from_funds(&mut self, running: &mut Running, leg: Leg) -> Result<(), Stop> {
        let Some(destination) = self.elsewhere(leg.payee) else {
            let payee = self.saved(running, leg.payee).ok_or(Decline::NoSuchPayee)?;
            payee.can_take(leg.currency, leg.amount).or_else(|why| {
                require(self.gives_back(running, &leg) && payee.could_take(leg.currency), why)
            })?;
            self.pay_here(leg);
            return Ok(());
        };
        require(!self.is_busy(destination, leg.payee), Unused::Busy)?;
        let transfer = self.withdraw(leg);
        let blank = Ticket { source: self.block.books.shard, destination, sequence: Sequence(0) };
        self.block.records.push(Record::Sent(transfer, blank));
        Ok(())
    }

    /// Whether `leg` gives a till's source its own money, which it takes even while closed.
    pub(super) fn gives_back(&self, running: &Running, leg: &Leg) -> bool {
        let till = running.at_start(leg.payer).and_then(|payer| payer.till());
        self.rules.are_strict()
            && running.rights.freeze
            && till.is_some_and(|till| till.source == leg.payee)
    }

    pub(super) fn check_payer(&mut self, running: &mut Running, leg: &Leg) -> Result<(), Stop> {
        require(leg.amount != Amount::ZERO, Unused::ZeroAmount)?;
        let payer = self.owned(running, leg.payer)?;
        payer.can_pay(leg.currency, leg.amount).map_err(|why| self.blame(leg.payer, &payer, why))
    }

    /// A till is no party to a request, so its state is no reason to use up the request's key.
    fn blame(&self, id: AccountId, account: &Account, why: Decline) -> Stop {
        if self.rules.are_strict() && account.till().is_some() {
            return Unused::NotAllowed(id).into();
        }
        why.into()
    }

    /// An account takes memory for good, so its parent's owner also needs the right to open one.
    fn open_child(
        &mut self,
        running: &mut Running,
        parent: AccountId,
        label: Label,
        currency: Currency,
    ) -> Result<(), Stop> {
        let found = self.owned(running, parent)?;
        let Terms { role, name, is_closed, .. } = found.terms;
        let can_have_one = role.is_customer()
            && !is_closed
            && found.till().is_none()
            && !matches!(name, Name::Child { .. });
        require(running.rights.open && can_have_one, Unused::NotAllowed(parent))?;

        let account = self.dealt(running, Option::is_none)?;
        let terms = Terms { currency, name: Name::child(parent, label), ..Terms::default() };
        self.create(Opening { account, owner: found.owner }, terms);
        Ok(())
    }

    /// A credit line is real money. Lowering it takes back as much as the account has.
    fn set_limit(
        &mut self,
        running: &mut Running,
        borrower: AccountId,
        till: AccountId,
        limit: Amount,
    ) -> Result<(), Stop> {
        let Account { balance, terms, .. } = self.owned(running, borrower)?;
        let lender = self.owned(running, till)?;
        let (currency, reference) = (terms.currency, Reference::default());
        require(borrower != till, Decline::NoSuchPayee)?;
        require(lender.takes(currency), self.blame(till, &lender, Decline::NoSuchPayee))?;

        let is_bounded = matches!(terms.role, Role::Capped { .. } | Role::Debtor { .. });
        require(!is_bounded, Unused::NotAllowed(borrower))?;

        let before = terms.role.lent();
        if self.rules.are_strict() {
            let is_guarded = running.at_start(borrower).is_some_and(|it| it.guards_its_credit());
            require(running.rights.freeze || !is_guarded, Unused::NotAllowed(borrower))?;
            let is_open = !terms.is_closed || (running.reopens && borrower == running.scope);
            require(limit <= before || is_open, Decline::NoSuchPayee)?;
        }
        let lent = limit.max(before.saturating_sub(balance));
        if lent > before {
            let amount = lent.saturating_sub(before);
            lender.can_pay(currency, amount).map_err(|why| self.blame(till, &lender, why))?;
            self.pay_here(Leg { payer: till, payee: borrower, currency, amount, reference });
        } else if lent < before {
            if let Assumption::Repays(share) = running.assumes {
                require(share.covers(before, lent, &lender), Unused::OtherLoan)?;
            }
            let amount = before.saturating_sub(lent);
            self.pay_here(Leg { payer: borrower, payee: till, currency, amount, reference });
        }
        let role = if lent == Amount::ZERO { Role::Plain } else { Role::Borrower { lent, limit } };
        self.change(running, borrower, true, |account| account.terms.role = role)
    }

    /// No step changes an officer or a hold.
    fn change(
        &mut self,
        running: &mut Running,
        id: AccountId,
        is_allowed: bool,
        edit: impl FnOnce(&mut Account),
    ) -> Result<(), Stop> {
        let mut account = self.local(running, id)?;
        require(is_allowed && account.terms.role.is_customer(), Unused::NotAllowed(id))?;
        edit(&mut account);
        self.slot(id).set(Some(account));
        self.block.records.push(Record::Changed(id));
        Ok(())
    }

    /// Makes a payment, which has been checked, between two accounts of this shard.
    pub(super) fn pay_here(&mut self, leg: Leg) {
        let transfer = self.withdraw(leg);
        self.credit(leg.payee, leg.amount);
        self.block.records.push(Record::Paid(transfer));
    }

    pub(super) fn withdraw(&mut self, leg: Leg) -> Transfer {
        self.debit(leg.payer, leg.amount);
        let (_, _, nonce) = self.slot(leg.payer).funds();
        leg.with(std::mem::replace(nonce, nonce.next()))
    }

    /// An account of the request's bucket that its signer owns.
    pub(super) fn owned(
        &mut self,
        running: &mut Running,
        id: AccountId,
    ) -> Result<Account, Unused> {
        let account = self.local(running, id)?;
        require(account.obeys(running.signer), Unused::NotAllowed(id))?;
        Ok(account)
    }

    /// An account of the request's bucket that has a nonce left.
    pub(super) fn local(
        &mut self,
        running: &mut Running,
        id: AccountId,
    ) -> Result<Account, Unused> {
        require(id.bucket() == running.scope.bucket(), Unused::OtherBucket(id))?;
        let account = self.saved(running, id).ok_or(Unused::NoSuchAccount(id))?;
        require(account.nonce < Account::LAST_NONCE, Unused::NotAllowed(id))?;
        Ok(account)
    }

    /// The account in the slot that the leader dealt, if that `is_free`. A request has one at most.
    pub(super) fn dealt(
        &mut self,
        running: &mut Running,
        is_free: impl FnOnce(&Option<Account>) -> bool,
    ) -> Result<AccountId, Unused> {
        let slot = running.slot.take().ok_or(Unused::NoSlot)?;
        let id = running.scope.bucket().account(slot).map_err(|_| Unused::NoSlot)?;
        let before = self.saved(running, id);
        require(is_free(&before), Unused::NoSlot)?;
        running.made =
            Some(OrderId { payer: id, nonce: before.map(|it| it.nonce).unwrap_or_default() });
        Ok(id)
    }

    pub(super) fn saved(&mut self, running: &mut Running, id: AccountId) -> Option<Account> {
        let account = self.slot(id).after();
        running.saved.push((id, account));
        account
    }
}

/// Nobody could repay what a closed account went on to draw.
fn close(terms: &mut Terms, is_closed: bool, assumes: Assumption) {
    terms.is_closed = is_closed;
    if is_closed && assumes == Assumption::ClosingEndsCredit {
        terms.role = terms.role.without_limit();
    }
}

pub(super) fn require<E>(holds: bool, otherwise: E) -> Result<(), E> {
    if holds { Ok(()) } else { Err(otherwise) }
}
