//! Checks every balance of a run that is too large, or too spread out, to bring to one machine.

use std::{iter::Sum, num::ParseIntError, ops::Add, str::FromStr};

use derive_more::Display;
use kedge_ledger::{Account, AccountId, Nonce, Role, Standing};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Outcome, Row};

/// Every account's balance and nonce, each times a weight of its own, added up.
///
/// It is linear, so a ledger's fingerprint after a run is the one before plus those of the
/// payments, however they were split between generators. The weights are 64 well-mixed bits, so
/// wrong balances that nobody has aimed at them cancel out about once in 2^64 times.
#[derive(
    Clone, Copy, Debug, Default, Display, PartialEq, Eq, SerializeDisplay, DeserializeFromStr,
)]
#[display("{_0:032x}")]
pub struct Fingerprint(u128);

impl Fingerprint {
    /// That of one account.
    pub fn of_account(account: AccountId, Standing { balance, nonce }: Standing) -> Self {
        Self(weight(account, 0) * u128::from(balance))
            + Self(weight(account, 1) * u128::from(nonce.0))
    }

    /// The same, but without the nonce of an officer: tellers' batches take those, and no outcome
    /// shows how many there were.
    pub fn of_resident(id: AccountId, account: &Account) -> Self {
        let is_officer = matches!(account.terms.role, Role::Officer(_));
        let nonce = if is_officer { Nonce(0) } else { account.nonce };
        Self::of_account(id, Standing { nonce, ..account.standing() })
    }

    /// What one payment adds. One whose end is unknown is taken to add nothing.
    pub fn of_payment(row: &Row) -> Self {
        let (payer, payee) = (row.payment.payer, row.payment.payee);
        let worth = |account| weight(account, 0) * u128::from(row.payment.amount);
        let nonce = Self(weight(payer, 1));
        match row.outcome {
            Outcome::Refused | Outcome::Unknown => Self::default(),
            Outcome::Declined | Outcome::Busy | Outcome::Returned => nonce,
            Outcome::Credited => nonce + Self(worth(payee).wrapping_sub(worth(payer))),
        }
    }
}

/// The finishing mix of SplitMix64, which gives no two inputs the same weight.
fn weight(account: AccountId, field: u64) -> u128 {
    let mut bits = (account.get() << 1 | field).wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (bits ^ bits >> 31).into()
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

impl FromStr for Fingerprint {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Amount, testing::account};

    use super::*;
    use crate::Payment;

    fn ledger(accounts: [(u64, u64); 3]) -> Fingerprint {
        let standing =
            |(balance, nonce)| Standing { balance: Amount(balance), nonce: Nonce(nonce) };
        (0..).zip(accounts).map(|(id, it)| Fingerprint::of_account(account(id), standing(it))).sum()
    }

    #[test]
    fn only_the_right_accounts_give_the_fingerprint_that_the_payments_imply() {
        let payment =
            Payment { due_us: 0, payer: account(0), payee: account(1), amount: Amount(3) };
        let ended = |outcome| Fingerprint::of_payment(&Row { outcome, ..Row::unsent(payment) });
        let implied = ledger([(10, 0), (0, 0), (5, 0)])
            + [Outcome::Credited, Outcome::Declined, Outcome::Refused].into_iter().map(ended).sum();

        assert_eq!(implied, ledger([(7, 2), (3, 0), (5, 0)]));
        assert_ne!(implied, ledger([(7, 2), (0, 0), (8, 0)]), "the wrong payee");
        assert_ne!(implied, ledger([(4, 2), (6, 0), (5, 0)]), "paid twice");
        assert_ne!(implied, ledger([(7, 1), (3, 0), (5, 0)]), "a nonce too few");
    }
}
