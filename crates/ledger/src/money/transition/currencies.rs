//! The check that a block conserves each currency that totals leave out.
//!
//! Receipts are credited once, and a bucket that moves is fixed by its root. So if every block
//! passes, each currency adds up to its supply at every anchored height.

use std::collections::BTreeMap;

use crate::{Amount, Currency, Record, Touched};

/// For each currency but the first, what some accounts have gained and no record explains.
#[derive(Debug, Default)]
pub struct Surplus(BTreeMap<Currency, i128>);

impl Surplus {
    /// Counts what became of one account.
    #[inline]
    pub fn add_change(&mut self, touched: &Touched) {
        if let Some(account) = touched.before() {
            self.add(account.terms.currency, -1, account.balance);
        }
        if let Some(account) = touched.after() {
            self.add(account.terms.currency, 1, account.balance);
        }
    }

    /// Whether the accounts gained just what `records` received, issued or lent, less what they sent.
    pub fn is_explained_by(mut self, records: &[Record]) -> bool {
        for record in records.iter().filter(|record| record.currency() != Currency::FIRST) {
            let currency = record.currency();
            if let Record::Issued(..) = record {
                self.add(currency, -1, Currency::SUPPLY);
            }
            if let Record::Received(receipt, ..) = record {
                self.add(currency, -1, receipt.transfer().amount);
            }
            if let Record::Lent(loan) = record {
                self.add(currency, -1, loan.after);
                self.add(currency, 1, loan.before);
            }
            if let Record::Debited(leg, _) = record {
                self.add(currency, 1, leg.amount);
            }
            if let Record::Resolved(leg, _) = record {
                self.add(currency, -1, leg.amount);
            }
            if let Some((_, receipt)) = record.departure() {
                self.add(currency, 1, receipt.transfer().amount);
            }
        }
        self.0.values().all(|&rest| rest == 0)
    }

    #[inline]
    #[expect(clippy::arithmetic_side_effects, reason = "a block has under 2^32 terms of 64 bits")]
    fn add(&mut self, currency: Currency, sign: i128, amount: Amount) {
        if currency != Currency::FIRST {
            *self.0.entry(currency).or_default() += sign * i128::from(amount.0);
        }
    }
}
