//! What the steps of an entry have besides accounts and amounts, and what a hold's account says of it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Account, AccountId, Amount, MAX_BATCH, Nonce, OrderId, Passport, Role, StepState, at_most,
};

/// How often a hold can be adjusted, or captured in part. It can always be ended.
pub const MAX_HOLD_CHANGES: u16 = 1000;

/// The most that a [computed payment](crate::Step::Compute) can come to.
pub const MAX_COMPUTED: Amount = Amount(i64::MAX as u64);

/// How a [computed payment](crate::Step::Compute) takes its leg's amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Measure {
    /// It pays what the amount comes to, or is declined.
    Exactly,
    /// It pays as much of that as the payer has, without borrowing.
    UpTo,
    /// The amount is all that the payer has without borrowing, whatever the leg says.
    All,
    /// It pays what the amount comes to, through the payer's limit and a freeze. The ledger lends what the payer
    /// lacks, so it takes the right [`credit`](crate::Rights::credit).
    Forced,
}

/// Some of a request's steps, by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StepSet(pub u64);

impl StepSet {
    /// Whether it has the step at `position`.
    pub fn contains(self, position: u8) -> bool {
        self.0 & Self::from_iter([position]).0 != 0
    }
}

/// A position that no request has is left out.
impl FromIterator<u8> for StepSet {
    fn from_iter<I: IntoIterator<Item = u8>>(positions: I) -> Self {
        let bits = positions.into_iter().filter_map(|it| 1u64.checked_shl(it.into()));
        Self(bits.fold(0, |all, bit| all | bit))
    }
}

/// What a record says that moves no money and changes no account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// The record before this one gave back the hold with this id, because its time had passed.
    Expired(OrderId),
    /// A computed payment came to nothing. Without this, a later step's record could pass for its own.
    PaidNothing,
    /// A step of a travelling entry, as it stood when the entry went on or was decided.
    Step(StepState),
    /// The passport with which a travelling entry went on.
    Passport(Passport),
}

/// Why a step could not change the hold that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum HoldFault {
    /// That payer has had no hold with that id.
    #[error("there is no such hold")]
    Unknown,
    /// A capture is for more than this, which is what the hold has.
    #[error("that is more than the hold, which is {0}")]
    Exceeded(Amount),
    /// The step may only reduce the hold, and would not.
    #[error("a payee can make its hold neither larger nor longer")]
    Grows,
    /// It has changed [`MAX_HOLD_CHANGES`] times.
    #[error("the hold has changed {MAX_HOLD_CHANGES} times, and can now only be ended")]
    TooManyChanges,
    /// It has changed, so the payments after a [release](crate::Step::Release) could exceed it.
    #[error("the hold has changed since it was placed")]
    Changed,
}

/// The accounts of 1 to [`MAX_BATCH`] holds that a leader finds expired. Nobody signs this: it gives a
/// payer its own money, and only in a piece whose time is after the hold's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Expiries(#[borsh(deserialize_with = "at_most::<MAX_BATCH, _>")] pub Vec<AccountId>);

impl Account {
    /// The id of the live hold that this account keeps under the number `id`, if it keeps one. That
    /// has the nonce which the account had when the hold was placed.
    pub fn live_hold(&self, id: AccountId) -> Option<OrderId> {
        let Role::Hold { changes, .. } = self.terms.role else { return None };
        let nonce = Nonce(self.nonce.0.checked_sub(changes.into())?);
        (self.balance != Amount::ZERO).then_some(OrderId { payer: id, nonce })
    }

    /// What checks and computed payments go by: the balance, without what is held or lent.
    pub fn own_funds(&self) -> i128 {
        i128::from(self.balance.0).saturating_sub(self.terms.role.lent().0.into())
    }
}

#[cfg(test)]
mod tests {
    use crate::{Record, Step, Terms};

    #[test]
    fn entries_cost_a_plain_payment_and_a_named_account_no_memory() {
        assert_eq!([size_of::<Step>(), size_of::<Terms>()], [64, 48]);
        assert!(size_of::<Record>() <= 104);
    }
}
