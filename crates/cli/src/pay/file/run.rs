//! The lines that are known by their run, payee and amount, and the payments of that run.
//!
//! Lines with the same terms cannot be told apart, so they are counted: the nth is paid once the run has
//! made n payments on those terms.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail, ensure};
use kedge_ledger::{Nonce, Reference, Transfer};

use super::{
    alike::{Terms, terms},
    paid::Payment,
};
use crate::pay::read::Payout;

pub(super) struct RunLines {
    /// The reference of the run's payments, if the file is given a run.
    pub(super) reference: Option<Reference>,
    groups: HashMap<Terms, Group>,
    /// The run's payments that no line accounts for. The line of each has been changed or taken out.
    surplus: BTreeMap<Nonce, Transfer>,
}

/// The lines with one payee and amount.
#[derive(Default)]
struct Group {
    lines: usize,
    payments: Vec<Payment>,
    /// How many payments have paid such a line under its own reference.
    paid_outside: usize,
}

impl RunLines {
    pub(super) fn new(payouts: &[&Payout], reference: Option<Reference>) -> Self {
        let mut groups = HashMap::<_, Group>::new();
        for payout in payouts.iter().filter(|it| it.needs_run) {
            groups.entry(terms(payout)).or_default().lines += 1;
        }
        Self { reference, groups, surplus: BTreeMap::new() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub(super) fn add(&mut self, payment @ (transfer, _): Payment) {
        let has_line = self.groups.get_mut(&terms_of(&transfer)).is_some_and(|group| {
            group.payments.push(payment);
            group.payments.len() <= group.lines
        });
        if !has_line {
            self.surplus.insert(transfer.nonce, transfer);
        }
    }

    /// Notes that a payment of the run has come back.
    pub(super) fn remove(&mut self, transfer: Transfer) {
        if self.surplus.get(&transfer.nonce) == Some(&transfer) {
            self.surplus.remove(&transfer.nonce);
        }
        let Some(group) = self.groups.get_mut(&terms_of(&transfer)) else { return };
        group.payments.retain(|(it, _)| *it != transfer);
        if let Some((last_with_line, _)) = group.payments.get(group.lines - 1) {
            self.surplus.remove(&last_with_line.nonce);
        }
    }

    /// Notes that the count of payments which have paid a line under its own reference has changed.
    pub(super) fn count_outside(&mut self, transfer: &Transfer, change: isize) {
        if let Some(group) = self.groups.get_mut(&terms_of(transfer)) {
            group.paid_outside = group.paid_outside.saturating_add_signed(change);
        }
    }

    /// The payment of a line that needs a run, and has none under its own reference.
    pub(super) fn find(&self, payout: &Payout) -> Result<Option<Payment>> {
        let group = &self.groups[&terms(payout)];
        ensure!(
            group.paid_outside == 0,
            "another line with this payee and amount was paid with no run. If this one is due too, \
             move it to a file of its own"
        );
        Ok(group.payments.get(payout.repeats).copied())
    }

    /// Fails unless every payment of the run from this nonce on has its line.
    pub(super) fn ensure_unchanged(&self, from: Nonce) -> Result<()> {
        let Some((_, paid)) = self.surplus.range(from..).next_back() else { return Ok(()) };
        let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
        bail!(
            "{id} has paid {amount} to {payee} in this run, and has no line now. Put that line back as \
             it was. To pay more, or something else, use a new file with a new --run"
        )
    }
}

fn terms_of(transfer: &Transfer) -> Terms {
    (transfer.payee, transfer.amount)
}
