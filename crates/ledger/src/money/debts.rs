//! Money that the ledger itself lends, beyond the supply.
//!
//! A [debtor](crate::Role::Debtor) is given all that it may owe when its limit is set, and more only by a
//! forced payment. So balances stay unsigned, and a payment knows nothing of debts. Balances and money in
//! flight add up to the supply and all that is lent.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Account, AccountId, Amount, Currency, Height, MAX_SHARDS, Role, formats};

/// What the ledger has lent on one shard, once its operator has allowed debts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Debts {
    /// The block in which the shard executed that amendment.
    pub since: Height,
    /// In the first currency.
    pub first: Loans,
    /// In all other currencies together. It only bounds them.
    pub others: Loans,
}

/// All that was ever lent and repaid on one shard. Debtors move, so one shard may repay another's loans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loans {
    /// The money that it has made.
    pub lent: u128,
    /// The money that it has taken away again.
    pub repaid: u128,
}

/// A change in what the ledger has lent to one account, whose balance changes by as much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loan {
    /// The debtor.
    pub account: AccountId,
    /// The money that it holds.
    pub currency: Currency,
    /// What it had been lent.
    pub before: Amount,
    /// What it has been lent now.
    pub after: Amount,
}

impl Loan {
    /// How much more is lent, if any.
    pub fn growth(&self) -> Amount {
        self.after.saturating_sub(self.before)
    }

    /// How much is repaid, if any.
    pub fn repayment(&self) -> Amount {
        self.before.saturating_sub(self.after)
    }
}

impl Debts {
    /// The most that one shard may have out on loan, in a currency with this `supply`. No shard sees what the
    /// others lend, and no sum of balances may overflow. Half of the room is kept for what a restore brings.
    pub fn ceiling(supply: Amount) -> Amount {
        const SHARES: u64 = 2 * MAX_SHARDS as u64;
        Amount(u64::MAX.saturating_sub(supply.0) / SHARES)
    }

    /// The count that has `currency`.
    pub(crate) fn of(&mut self, currency: Currency) -> &mut Loans {
        if currency == Currency::FIRST { &mut self.first } else { &mut self.others }
    }

    /// Counts `loan`. Only a false witness has a count near the end of its range.
    pub(crate) fn add(&mut self, loan: &Loan) {
        let loans = self.of(loan.currency);
        loans.lent = loans.lent.saturating_add(loan.growth().into());
        loans.repaid = loans.repaid.saturating_add(loan.repayment().into());
    }

    /// Takes `loan` out of the count again.
    pub(crate) fn undo(&mut self, loan: &Loan) {
        let loans = self.of(loan.currency);
        loans.lent = loans.lent.saturating_sub(loan.growth().into());
        loans.repaid = loans.repaid.saturating_sub(loan.repayment().into());
    }

    /// Counts an account that a shard starts with. A debtor among them allows debts from the start.
    pub(crate) fn inherit(debts: &mut Option<Self>, id: AccountId, account: &Account) {
        if let Role::Debtor { lent, .. } = account.terms.role {
            let currency = account.terms.currency;
            let loan = Loan { account: id, currency, before: Amount::ZERO, after: lent };
            debts.get_or_insert_default().add(&loan);
        }
    }
}

/// An amount of 56 bits, which holds any [ceiling](Debts::ceiling). A whole one would make every role longer.
#[derive(Clone, Copy, derive_more::Debug, PartialEq, Eq)]
#[debug("{}", self.get())]
pub struct ShortAmount([u8; 7]);

impl ShortAmount {
    /// Nothing.
    pub const ZERO: Self = Self([0; 7]);

    /// `amount`, if it fits.
    pub fn new(amount: Amount) -> Option<Self> {
        let [bytes @ .., 0] = amount.0.to_le_bytes() else { return None };
        Some(Self(bytes))
    }

    /// The amount.
    #[inline]
    pub fn get(self) -> Amount {
        let mut bytes = [0; 8];
        bytes[..7].copy_from_slice(&self.0);
        Amount(u64::from_le_bytes(bytes))
    }
}

impl BorshSerialize for ShortAmount {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get().serialize(writer)
    }
}

impl BorshDeserialize for ShortAmount {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let amount = Self::new(Amount::deserialize_reader(reader)?);
        amount.ok_or_else(|| io::Error::other("a limit is above any that can be lent"))
    }
}

formats!(Debts = "debts");
