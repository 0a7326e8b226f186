//! Which of a payer's lines its statement shows to be paid, or perhaps paid.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use kedge_ledger::{Reference, Transfer};
use kedge_service::Recorded;
use uuid::Uuid;

use super::resaved::{Likeness, Spellings};
use crate::pay::read::{Payout, Request};

pub(super) struct Paid<'a> {
    /// The file's references, each with the transfers that have paid it.
    exact: HashMap<[u8; 16], Vec<(Transfer, Recorded)>>,
    /// For each line, the transfers that may have paid it under another spelling. A transfer whose
    /// very reference is in the file belongs to that line, and is not here.
    alike: HashMap<u64, Vec<(Transfer, Recorded)>>,
    spellings: Spellings<&'a Payout>,
}

impl<'a> Paid<'a> {
    /// The `payouts` must have one payer.
    pub(super) fn new(payouts: &[&'a Payout]) -> Self {
        let references = payouts.iter().flat_map(|it| [it.request.reference, it.strict_reference]);
        Self {
            exact: references.map(|it| (it.0, Vec::new())).collect(),
            alike: HashMap::new(),
            spellings: Spellings::new(payouts.iter().map(|&it| (&it.name[..], it))),
        }
    }

    /// Notes a transfer that has taken the payer's money.
    pub(super) fn add(&mut self, transfer: Transfer, recorded: Recorded) {
        self.update(&transfer, |paid| paid.push((transfer, recorded)));
    }

    /// Notes that a transfer has come back, which leaves its reference unpaid.
    pub(super) fn remove(&mut self, transfer: Transfer) {
        self.update(&transfer, |paid| paid.retain(|(it, _)| *it != transfer));
    }

    /// The transfer that has paid `payout`, and its record. Fails if its reference has been paid
    /// differently, or if a transfer or another line may or may not be the same payment.
    pub(super) fn find(&self, payout: &Payout) -> Result<Option<(Transfer, Recorded)>> {
        let request = payout.request;
        for reference in [payout.strict_reference, request.reference] {
            if let Some(&(paid, recorded)) = self.exact[&reference.0].first() {
                let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
                let is_same = paid == Request { reference, ..request }.with_nonce(paid.nonce);
                ensure!(is_same, "{id} has paid this reference, as {amount} to {payee}");
                return Ok(Some((paid, recorded)));
            }
        }
        let doubt = if let Some((paid, _)) = self.alike.get(&payout.line).and_then(|it| it.first())
        {
            let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
            if is_respaced(payout, paid) {
                format!(
                    "{id} has paid this reference but for spaces round it, as {amount} to {payee}"
                )
            } else {
                let text = as_text(&paid.reference).map(|it| it.replace(char::is_control, " "));
                let text = text.unwrap_or_else(|| paid.reference.to_string());
                format!("{id} has paid {amount} to {payee} as `{text}`, {RESAVED}")
            }
        } else if let Some(Payout { line, name, .. }) = self.twin_of(payout) {
            format!("line {line} pays the same as `{name}`, {RESAVED}")
        } else {
            return Ok(None);
        };
        let bytes = Uuid::from_bytes(request.reference.0);
        let exact = if payout.name.len() > 16 { bytes.to_string() } else { hex::encode(bytes) };
        bail!(
            "{doubt}. If that is this line's payment, take the line out. If it is another, write \
             this line's reference as {exact}"
        )
    }

    /// Another line that may be the same payment, as in two copies of a file that were joined.
    fn twin_of(&self, payout: &Payout) -> Option<&'a Payout> {
        let terms = |it: &Payout| (it.request.payee, it.request.amount);
        let mut others = self.spellings.alike(&payout.name).into_iter().map(|(other, _)| other);
        others.find(|other| other.line != payout.line && terms(other) == terms(payout))
    }

    fn update(&mut self, transfer: &Transfer, change: impl Fn(&mut Vec<(Transfer, Recorded)>)) {
        if let Some(paid) = self.exact.get_mut(&transfer.reference.0) {
            return change(paid);
        }
        // The ledger does not say whether the reference was written as text.
        let in_hexadecimal = transfer.reference.to_string();
        let texts = as_text(&transfer.reference).into_iter().chain([&in_hexadecimal[..]]);
        for (payout, likeness) in texts.flat_map(|text| self.spellings.alike(text)) {
            if may_have_paid(transfer, payout, likeness) {
                change(self.alike.entry(payout.line).or_default());
            }
        }
    }
}

const RESAVED: &str = "and a spreadsheet or an editor can turn one reference into the other";

/// The less alike the references are, the more of the other terms must agree.
fn may_have_paid(transfer: &Transfer, payout: &Payout, likeness: Likeness) -> bool {
    let has_payee = transfer.payee == payout.request.payee;
    let has_amount = transfer.amount == payout.request.amount;
    match likeness {
        _ if is_respaced(payout, transfer) => payout.is_padded || has_payee || has_amount,
        Likeness::Same => has_payee,
        Likeness::Remnant => has_payee && has_amount,
    }
}

fn is_respaced(payout: &Payout, transfer: &Transfer) -> bool {
    as_text(&transfer.reference).is_some_and(|text| text.trim() == payout.name)
}

fn as_text(reference: &Reference) -> Option<&str> {
    let text = str::from_utf8(&reference.0).ok()?.trim_end_matches('\0');
    let is_binary = text.contains(|it: char| it.is_control() && !it.is_whitespace());
    (!text.is_empty() && !is_binary).then_some(text)
}
