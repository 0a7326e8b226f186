//! Traces: CSV with the header `at_us,from,to,amount`, sorted by `at_us`.
//!
//! A trace may do anything that the ledger has an answer to: pay from the treasury, pay a missing
//! account, pay oneself, or overdraw. What could never be submitted is a bad line.

use std::path::Path;

use kedge_ledger::Amount;

use crate::{BadLine, FileError, Payment, csv::Reader};

const HEADER: &str = "at_us,from,to,amount";

/// The payments of a trace file, read as they are needed.
pub struct Trace {
    reader: Reader<4>,
    trial_accounts: u64,
    last_due_us: u64,
}

impl Trace {
    /// Opens a trace for a ledger whose known keys are those of accounts `0..=trial_accounts`.
    pub fn open(path: &Path, trial_accounts: u64) -> Result<Self, FileError> {
        Ok(Self { reader: Reader::open(path, HEADER)?, trial_accounts, last_due_us: 0 })
    }
}

impl Iterator for Trace {
    type Item = Result<Payment, FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.reader.next(|fields| {
            let payment = Payment::parse(fields)?;
            if payment.due_us < std::mem::replace(&mut self.last_due_us, payment.due_us) {
                return Err(BadLine::Unsorted("at_us"));
            }
            if payment.amount == Amount::ZERO {
                return Err(BadLine::ZeroAmount);
            }
            if payment.payer.get() > self.trial_accounts {
                return Err(BadLine::NoKey(payment.payer));
            }
            Ok(payment)
        })
    }
}

#[cfg(test)]
mod tests;
