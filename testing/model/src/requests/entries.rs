//! The steps that work out amounts, check balances and change holds.

use super::{Run, Stop, decline, void_unless};
use crate::{
    facts::{Account, Decline, Fact, OrderId, Owner},
    terms::{Leg, Role, State},
};

/// A live hold.
#[derive(Clone, Copy)]
struct Held {
    /// What capturing all of it would pay.
    leg: Leg,
    account: Account,
    expires: u64,
    changes: u16,
}

impl Run<'_> {
    pub(super) fn note_result(&mut self, result: i128) {
        *self.results.last_mut().expect("a step is running") = result;
    }

    pub(super) fn parents_owner(&self, parent: Account) -> Result<Owner, Stop> {
        let state = self.owned(parent)?;
        void_unless(
            state.is_customer() && state.source_of_till().is_none(),
            "that is no customer",
        )?;
        void_unless(state.terms.parent.is_none(), "sub-accounts do not nest")?;
        void_unless(!state.terms.is_closed, "the parent is closed").map(|()| state.owner)
    }

    pub(super) fn check(
        &mut self,
        account: Account,
        at_least: Option<i64>,
        at_most: Option<i64>,
    ) -> Result<(), Stop> {
        let funds = self.owned(account)?.own_funds();
        self.note_result(funds);
        let range = at_least.map_or(i128::MIN, i128::from)..=at_most.map_or(i128::MAX, i128::from);
        decline((!range.contains(&funds)).then_some(Decline::CheckFailed))
    }

    pub(super) fn compute(
        &mut self,
        leg: Leg,
        amount: Option<u64>,
        is_up_to: bool,
        less: u64,
    ) -> Result<(), Stop> {
        let Some(amount) = self.amount_due(leg, amount, is_up_to, less)? else {
            self.records.push((Fact::PaidNothing, None));
            return Ok(());
        };
        self.pay(Leg { amount, ..leg })
    }

    pub(super) fn amount_due(
        &self,
        leg: Leg,
        amount: Option<u64>,
        is_up_to: bool,
        less: u64,
    ) -> Result<Option<u64>, Stop> {
        let payer = self.owned(leg.payer)?;
        decline((payer.terms.currency != leg.currency).then_some(Decline::WrongCurrency))?;
        let mut due = amount.map_or(payer.own_funds(), i128::from);
        for (position, result) in self.results.iter().enumerate() {
            due -= result * i128::from(less >> position & 1);
        }
        if is_up_to && due > payer.own_funds() {
            due = payer.own_funds();
        }
        if due < 1 {
            return Ok(None);
        }
        let amount = i64::try_from(due).or(Err(Stop::Declined(Decline::AmountTooLarge)))?;
        Ok(Some(amount as u64))
    }

    pub(super) fn adjust(
        &mut self,
        id: (OrderId, Account),
        (amount, expires): (Option<u64>, Option<u64>),
        may_grow: bool,
    ) -> Result<(), Stop> {
        let held = self.held(id)?;
        let (amount, expires) =
            (amount.unwrap_or(held.leg.amount), expires.unwrap_or(held.expires));
        if amount > 0 {
            decline((held.expires < self.time()).then_some(Decline::Expired))?;
            let grows = amount > held.leg.amount || expires > held.expires;
            void_unless(may_grow || !grows, "its hold may not grow")?;
        }
        if let Some(more @ 1..) = amount.checked_sub(held.leg.amount) {
            decline(self.owned(held.leg.payer)?.obstacle(held.leg.currency, more))?;
        }
        self.leave(Held { expires, ..held }, amount)
    }

    pub(super) fn capture(
        &mut self,
        id: (OrderId, Account),
        (to, amount, reference): (Option<Account>, Option<u64>, u128),
        keep: bool,
    ) -> Result<(), Stop> {
        let held @ Held { leg, .. } = self.held(id)?;
        decline((held.expires < self.time()).then_some(Decline::Expired))?;
        let amount = amount.unwrap_or(leg.amount);
        void_unless(amount <= leg.amount, "it takes more than its hold")?;
        self.leave(held, (leg.amount - amount) * u64::from(keep))?;
        match to {
            Some(to) if to == leg.payer => Ok(()),
            _ => self.pay(Leg { payee: to.unwrap_or(leg.payee), amount, reference, ..leg }),
        }
    }

    fn held(&self, (id, asker): (OrderId, Account)) -> Result<Held, Stop> {
        self.owned(asker)?;
        let state = self.beside(id.payer)?;
        let Role::Hold { payer, payee, expires, changes } = state.terms.role else {
            return Err(Stop::Void("that account keeps no holds"));
        };
        let has_ended = id.nonce < state.live_nonce().unwrap_or(state.standing.nonce);
        decline(has_ended.then_some(Decline::NoSuchHold))?;
        void_unless(state.live_nonce() == Some(id.nonce) && payer == asker, "its hold is unknown")?;
        let (currency, amount) = (state.terms.currency, state.standing.balance);
        let leg = Leg { payer, payee, currency, amount, reference: 0 };
        Ok(Held { leg, account: id.payer, expires, changes })
    }

    /// Gives all of the hold back, and takes `amount` for it again.
    fn leave(
        &mut self,
        Held { leg, account, expires, changes }: Held,
        amount: u64,
    ) -> Result<(), Stop> {
        self.transfer(Leg { payer: account, payee: leg.payer, ..leg }, None);
        if amount == 0 {
            return Ok(());
        }
        void_unless(changes < 1000, "its hold has changed too often")?;
        let mut state: State = self.beside(account)?;
        state.terms.role =
            Role::Hold { payer: leg.payer, payee: leg.payee, expires, changes: changes + 1 };
        self.copies.insert(account, state);
        self.transfer(
            Leg { payee: account, amount, ..leg },
            Some((account, state.owner, state.terms)),
        );
        Ok(())
    }
}
