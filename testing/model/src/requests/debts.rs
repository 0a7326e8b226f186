//! The steps by which the ledger lends. An account is lent its limit, or what it owes if that is more.

use super::{Run, Stop, decline, void_unless};
use crate::{
    facts::{Account, Decline, Fact},
    terms::{Leg, Role, State},
};

impl Run<'_> {
    pub(super) fn min(&mut self, account: Account, limit: u64) -> Result<(), Stop> {
        let state = self.on_credit(account)?;
        void_unless(!matches!(state.terms.role, Role::Borrower { .. }), "its line is funded")?;
        let is_raised = limit > state.credit_line().1;
        decline((is_raised && state.terms.is_closed).then_some(Decline::NoSuchPayee))?;
        self.owe(account, state.own_funds(), limit)?;
        self.change(account, true, self.beside(account)?)
    }

    pub(super) fn force(&mut self, leg: Leg) -> Result<(), Stop> {
        let state = self.on_credit(leg.payer)?;
        let is_short = state.own_funds() < leg.amount.into();
        decline((is_short && state.terms.is_closed).then_some(Decline::InsufficientFunds))?;
        if let Role::Borrower { .. } = state.terms.role {
            void_unless(leg.amount <= state.standing.balance, "its line is funded")?;
        } else {
            let left = state.own_funds() - i128::from(leg.amount);
            self.owe(leg.payer, left, state.credit_line().1)?;
        }
        self.hand_out(leg)
    }

    pub(super) fn convert(
        &mut self,
        account: Account,
        lender: Account,
        lent: u64,
    ) -> Result<(), Stop> {
        let mut state = self.on_credit(account)?;
        let (currency, (owed, limit)) = (state.terms.currency, state.credit_line());
        let is_funded = matches!(state.terms.role, Role::Borrower { .. });
        void_unless(is_funded && owed == lent && lender != account, "that is not its loan")?;
        state.terms.role = Role::Plain;
        self.copies.insert(account, state);
        self.owe(account, -i128::from(lent), limit)?;

        let takes =
            self.find(lender).is_some_and(|it| it.terms.currency == currency && !it.is_hold());
        decline((!takes && (self.scene.is_local)(lender)).then_some(Decline::NoSuchPayee))?;
        self.transfer(
            Leg { payer: account, payee: lender, currency, amount: lent, reference: 0 },
            None,
        );
        self.note_result(lent.into());
        self.repayments.push(self.records.len() - 1);
        Ok(())
    }

    fn on_credit(&self, account: Account) -> Result<State, Stop> {
        let state = self.owned(account)?;
        let may = self.rights.credit && (self.rights.freeze || !state.terms.is_frozen);
        void_unless(may, "its lane may not lend to that account")?;
        void_unless(
            state.is_customer() && state.source_of_till().is_none(),
            "that is no customer",
        )?;
        Ok(state)
    }

    /// Gives `account` this `limit`, and enough for its own funds to be `funds`.
    fn owe(&mut self, account: Account, funds: i128, limit: u64) -> Result<(), Stop> {
        let mut state = self.beside(account)?;
        let (before, after) = (state.credit_line().0, i128::from(limit).max(-funds));
        // No shard may lend as much as this, and no test lends nearly as much.
        decline((after > 1 << 53).then_some(Decline::AmountTooLarge))?;
        let (lent, currency) = (after as u64, state.terms.currency);
        if before.max(lent) == 0 {
            return Ok(());
        }
        state.terms.role = Role::Debtor { lent, limit, max: state.max() };
        state.standing.balance = state.standing.balance + lent - before;
        self.copies.insert(account, state);
        if lent != before {
            let fact = Fact::Lent { account, currency, before, after: lent };
            self.records.push((fact, Some((account, state.owner, state.terms))));
        }
        Ok(())
    }
}
