//! The payments of the file's own run, and the line that each has paid.
//!
//! A payment pays one line with its payee and amount, whatever has become of that line's reference.
//! References only choose among equal lines.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail};
use kedge_ledger::{AccountId, Amount, Nonce, Transfer};

use super::paid::Payment;
use crate::pay::read::Payout;

/// A payment's payee and amount.
pub(super) type Terms = (AccountId, Amount);

#[derive(Default)]
pub(super) struct RunLines {
    /// Each with its line, if this command has sent it.
    payments: BTreeMap<Nonce, (Payment, Option<u64>)>,
    of_line: HashMap<u64, Nonce>,
    /// The last payment that no line accounts for. Its line has been changed or taken out.
    surplus: Option<Transfer>,
    /// Whether payments must be given to lines anew.
    pub(super) is_stale: bool,
}

impl RunLines {
    pub(super) fn add(&mut self, payment @ (transfer, _): Payment, line: Option<u64>) {
        self.payments.insert(transfer.nonce, (payment, line));
        match line {
            Some(line) => _ = self.of_line.insert(line, transfer.nonce),
            None => self.is_stale = true,
        }
    }

    /// Notes that a payment has come back.
    pub(super) fn remove(&mut self, transfer: Transfer) {
        if self.payments.get(&transfer.nonce).is_some_and(|((it, _), _)| *it == transfer) {
            self.payments.remove(&transfer.nonce);
            self.is_stale = true;
        }
    }

    /// Gives each payment to a line. One that `is_paid` outside the run takes only its very reference.
    pub(super) fn settle(&mut self, lines: &[&Payout], is_paid: impl Fn(&Payout) -> bool) {
        if !std::mem::take(&mut self.is_stale) {
            return;
        }
        let sent = self.payments.iter().filter_map(|(&nonce, (_, line))| Some(((*line)?, nonce)));
        (self.of_line, self.surplus) = (sent.collect(), None);
        if self.of_line.len() == self.payments.len() {
            return;
        }
        let open = lines.iter().filter(|it| !self.of_line.contains_key(&it.line));
        let mut exact: HashMap<_, _> =
            open.map(|it| ((terms(it), it.request.reference.0), it.line)).collect();
        let mut respelled = Vec::new();
        for ((it, _), _) in self.payments.values().filter(|(_, line)| line.is_none()) {
            match exact.remove(&(terms_of(it), it.reference.0)) {
                Some(line) => _ = self.of_line.insert(line, it.nonce),
                None => respelled.push(*it),
            }
        }
        let mut free = HashMap::<_, Vec<_>>::new();
        for it in lines.iter().rev() {
            if !respelled.is_empty() && !self.of_line.contains_key(&it.line) && !is_paid(it) {
                free.entry(terms(it)).or_default().push(it.line);
            }
        }
        for it in respelled {
            match free.get_mut(&terms_of(&it)).and_then(Vec::pop) {
                Some(line) => _ = self.of_line.insert(line, it.nonce),
                None => self.surplus = Some(it),
            }
        }
    }

    pub(super) fn find(&self, payout: &Payout) -> Option<Payment> {
        Some(self.payments.get(self.of_line.get(&payout.line)?)?.0)
    }

    /// Fails unless every payment of the run from this nonce on has its line.
    pub(super) fn ensure_unchanged(&self, from: Nonce) -> Result<()> {
        let Some(paid) = self.surplus.filter(|it| it.nonce >= from) else { return Ok(()) };
        let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
        bail!(
            "{id} has paid {amount} to {payee} in this run, and has no line now. Put that line back as \
             it was. To pay more, or something else, use a new file with a new --run"
        )
    }
}

pub(super) fn terms(payout: &Payout) -> Terms {
    (payout.request.payee, payout.request.amount)
}

pub(super) fn terms_of(transfer: &Transfer) -> Terms {
    (transfer.payee, transfer.amount)
}
