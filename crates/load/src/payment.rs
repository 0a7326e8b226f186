//! One line of a plan.

use kedge_ledger::{AccountId, Amount};

/// A transfer that is to be made at a certain time. It has no nonce until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    /// When it is due, in microseconds from the start. Every wait is timed from here.
    pub due_us: u64,
    /// Who pays.
    pub payer: AccountId,
    /// Who is paid.
    pub payee: AccountId,
    /// How much.
    pub amount: Amount,
}

impl Payment {
    /// Reads the columns `at_us,from,to,amount`.
    pub(crate) fn parse([due, payer, payee, amount]: [&str; 4]) -> Result<Self, crate::BadLine> {
        Ok(Self {
            due_us: crate::csv::field("at_us", due)?,
            payer: crate::csv::field("from", payer)?,
            payee: crate::csv::field("to", payee)?,
            amount: crate::csv::field("amount", amount)?,
        })
    }
}
