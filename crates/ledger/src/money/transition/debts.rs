//! The steps by which the ledger lends: the only ones that make money, or take it away.

use super::{
    Execution, PriorState,
    requests::{Running, Stop},
    steps::require,
};
use crate::{
    Account, AccountId, Amount, Currency, Debts, Decline, Leg, Loan, Record, Reference, Role,
    ShortAmount, Unused,
};

impl<A: PriorState> Execution<'_, A> {
    /// Lowering a limit takes back as much as the account has.
    pub(super) fn set_min(
        &mut self,
        running: &mut Running,
        id: AccountId,
        limit: Amount,
    ) -> Result<(), Stop> {
        let account = self.creditable(running, id)?;
        require(!matches!(account.terms.role, Role::Borrower { .. }), Unused::OtherLoan)?;
        let is_raised = limit > account.terms.role.limit();
        require(!is_raised || !account.terms.is_closed, Decline::NoSuchPayee)?;
        self.lend(id, account, limit, Amount::ZERO)?;
        self.block.records.push(Record::Changed(id));
        Ok(())
    }

    /// Pays `leg` whatever its payer's limit is, and lends what that lacks. A closed payer is lent nothing,
    /// since nobody could repay it.
    pub(super) fn force(&mut self, running: &mut Running, leg: Leg) -> Result<(), Stop> {
        let payer = self.creditable(running, leg.payer)?;
        let has_enough = payer.own_funds() >= leg.amount.0.into();
        require(has_enough || !payer.terms.is_closed, Decline::InsufficientFunds)?;
        if let Role::Borrower { .. } = payer.terms.role {
            // Its lender has agreed to no more.
            require(leg.amount <= payer.balance, Unused::OtherLoan)?;
        } else {
            self.lend(leg.payer, payer, payer.terms.role.limit(), leg.amount)?;
        }
        self.pay_from_funds(running, leg)
    }

    /// Has the ledger take over a funded credit line, by repaying its lender. The account's balance and limit
    /// stay as they are.
    pub(super) fn convert(
        &mut self,
        running: &mut Running,
        (id, lender): (AccountId, AccountId),
        expected: Amount,
    ) -> Result<(), Stop> {
        let account = self.creditable(running, id)?;
        let Role::Borrower { lent, limit } = account.terms.role else {
            return Err(Unused::OtherLoan.into());
        };
        require(lent == expected && lender != id, Unused::OtherLoan)?;
        let (currency, reference) = (account.terms.currency, Reference::default());
        self.record_loan(Loan { account: id, currency, before: Amount::ZERO, after: lent }, limit)?;

        // Money that came back would be the borrower's own.
        let leg = Leg { payer: id, payee: lender, currency, amount: lent, reference };
        if self.elsewhere(lender).is_none() {
            let takes = self.saved(running, lender).is_some_and(|it| it.could_take(currency));
            require(takes, Decline::NoSuchPayee)?;
            self.pay_here(leg);
            return Ok(());
        }
        self.pay_from_funds(running, leg)?;
        if let Some(Record::Sent(repayment, _)) = self.block.records.last_mut() {
            repayment.is_binding = true;
        }
        Ok(())
    }

    /// An account of the signer's that its lane may lend to.
    fn creditable(&mut self, running: &mut Running, id: AccountId) -> Result<Account, Unused> {
        let (account, rights) = (self.owned(running, id)?, running.rights);
        let is_customer = account.terms.role.is_customer() && account.till().is_none();
        let may = rights.credit && (rights.freeze || !account.terms.is_frozen);
        require(is_customer && may, Unused::NotAllowed(id))?;
        require(self.block.books.debts.is_some(), Unused::NoDebts)?;
        Ok(account)
    }

    /// Lends `account` its `limit`, or what it will owe once it has paid what is `due`, if that is more.
    fn lend(
        &mut self,
        id: AccountId,
        account: Account,
        limit: Amount,
        due: Amount,
    ) -> Result<(), Decline> {
        let owed = i128::from(due.0).saturating_sub(account.own_funds()).max(limit.0.into());
        let after = Amount(owed.try_into().map_err(|_| Decline::AmountTooLarge)?);
        let (currency, before) = (account.terms.currency, account.terms.role.lent());
        if (before, after) == (Amount::ZERO, Amount::ZERO) {
            return Ok(());
        }
        self.record_loan(Loan { account: id, currency, before, after }, limit)
    }

    /// Makes or takes away the money of `loan`, whose account has been saved, and gives that the `limit`.
    fn record_loan(&mut self, loan: Loan, limit: Amount) -> Result<(), Decline> {
        let mut account = self.slot(loan.account).after().expect("the step has found it");
        let mut debts = self.block.books.debts.expect("the step has found that debts are allowed");
        let is_first = loan.currency == Currency::FIRST;
        let ceiling = Debts::ceiling(if is_first { self.supply } else { Currency::SUPPLY });
        debts.add(&loan);
        let loans = debts.of(loan.currency);
        let is_within = loans.lent <= loans.repaid.saturating_add(ceiling.into())
            && loan.after <= ceiling
            && account.balance.checked_add(loan.growth()).is_some()
            && self.block.books.balances.checked_add(loan.currency.total(loan.growth())).is_some();
        require(is_within || loan.growth() == Amount::ZERO, Decline::AmountTooLarge)?;
        let limit = ShortAmount::new(limit).ok_or(Decline::AmountTooLarge)?;

        let max = account.terms.role.max().unwrap_or(Role::NO_MAX);
        account.terms.role = Role::Debtor { lent: loan.after, limit, max };
        self.slot(loan.account).set(Some(account));
        self.credit(loan.account, loan.growth());
        self.debit(loan.account, loan.repayment());
        self.block.books.debts = Some(debts);
        if loan.before != loan.after {
            self.block.records.push(Record::Lent(loan));
        }
        Ok(())
    }
}
