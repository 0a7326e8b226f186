//! Checks that a ledger changed by exactly what the outcomes of a run imply.
//!
//! Every account is compared, also those that the run never named. A payment whose end is unknown
//! may or may not have had each of its effects, so it widens what its two accounts may hold.

use std::{collections::BTreeMap, fmt};

use kedge_ledger::{AccountId, Standing};
use serde::Serialize;

use crate::{Outcome, Row, Standings};

/// The most mismatches that are described. The rest are only counted.
const MAX_EXAMPLES: usize = 10;

/// What the ledger should hold, as outcomes are added to what it held before.
pub struct Expected {
    /// Rows are not in the order of execution, so a balance may wrap around on its way.
    standings: Standings,
    doubts: BTreeMap<AccountId, Doubt>,
    /// Accounts that the outcomes say changed, and that did not exist.
    missing: Vec<AccountId>,
    is_keyed: bool,
}

/// How far an account may be from what is certain.
#[derive(Clone, Copy, Default)]
struct Doubt {
    loss: u64,
    gain: u64,
    nonces: u64,
}

/// How a ledger compares with what was expected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Reconciliation {
    /// How many accounts were compared.
    pub accounts: u64,
    /// How many of them could only be checked to lie within a range.
    pub in_doubt: u64,
    /// How many are not as expected.
    pub mismatches: u64,
    /// The first few of those, in words.
    pub examples: Vec<String>,
}

impl Expected {
    /// Starts from the ledger before the run, when nothing was unanchored or in flight.
    pub fn new(before: Standings) -> Self {
        Self { standings: before, doubts: BTreeMap::new(), missing: Vec::new(), is_keyed: false }
    }

    /// The same for payments that went through a teller. Their declines take no nonce, and each batch
    /// takes one of a lane's. A lane is an account with no money, or else the treasury.
    pub fn keyed(before: Standings) -> Self {
        let lane = Doubt { nonces: u32::MAX.into(), ..Doubt::default() };
        Self { is_keyed: true, doubts: [(AccountId::TREASURY, lane)].into(), ..Self::new(before) }
    }

    /// Takes in one payment.
    pub fn add(&mut self, row: &Row) {
        let (payer, payee, amount) = (row.payment.payer, row.payment.payee, row.payment.amount.0);
        match row.outcome {
            Outcome::Refused => {}
            Outcome::Declined if self.is_keyed => {}
            Outcome::Declined | Outcome::Busy | Outcome::Returned => self.change(payer, 0, 1),
            Outcome::Credited => {
                self.change(payer, amount.wrapping_neg(), 1);
                self.change(payee, amount, 0);
            }
            Outcome::Unknown => {
                let can_return = self.standings.get(payee).is_none();
                let doubt = self.doubts.entry(payee).or_default();
                doubt.gain = doubt.gain.saturating_add(amount);
                let doubt = self.doubts.entry(payer).or_default();
                if row.was_applied() && !can_return {
                    return self.change(payer, amount.wrapping_neg(), 1);
                }
                doubt.loss = doubt.loss.saturating_add(amount);
                doubt.nonces += u64::from(!row.was_applied());
                self.change(payer, 0, row.was_applied().into());
            }
        }
    }

    /// Compares with the ledger after the run.
    pub fn compare(&self, after: &Standings) -> Reconciliation {
        let mut result = Reconciliation::default();
        for &account in &self.missing {
            result.mismatch(format_args!("account {account} paid or was paid, and did not exist"));
        }
        for (account, expected) in self.standings.iter() {
            let doubt = self.doubts.get(&account).copied().unwrap_or_default();
            result.accounts += 1;
            result.in_doubt += u64::from(doubt.loss > 0 || doubt.gain > 0);
            match after.get(account) {
                Some(found) if doubt.allows(expected, found) => {}
                Some(found) if self.is_keyed && [expected.balance.0, found.balance.0] == [0; 2] => {
                }
                Some(found) => result.mismatch(format_args!(
                    "account {account} has balance {} and nonce {}, and should have {} and {}",
                    found.balance, found.nonce, expected.balance, expected.nonce
                )),
                None => result.mismatch(format_args!("account {account} has vanished")),
            }
        }
        let is_new = |&(account, _): &(AccountId, Standing)| self.standings.get(account).is_none();
        // A hold is an account too, and is empty once it has ended.
        let is_used = |&(_, it): &(AccountId, Standing)| {
            if self.is_keyed { it.balance.0 > 0 } else { it != Standing::default() }
        };
        for (account, _) in after.iter().filter(is_used).filter(is_new) {
            result.mismatch(format_args!("account {account} is new, and has been used"));
        }
        result
    }

    fn change(&mut self, account: AccountId, balance: u64, nonces: u64) {
        let Some(standing) = self.standings.get_mut(account) else {
            return self.missing.push(account);
        };
        standing.balance.0 = standing.balance.0.wrapping_add(balance);
        standing.nonce.0 = standing.nonce.0.wrapping_add(nonces);
    }
}

impl Doubt {
    fn allows(self, expected: Standing, found: Standing) -> bool {
        let least = expected.balance.0.wrapping_sub(self.loss);
        found.balance.0.wrapping_sub(least) <= self.loss.saturating_add(self.gain)
            && found.nonce.0.wrapping_sub(expected.nonce.0) <= self.nonces
    }
}

impl Reconciliation {
    fn mismatch(&mut self, what: fmt::Arguments<'_>) {
        self.mismatches += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(what.to_string());
        }
    }
}

#[cfg(test)]
mod tests;
