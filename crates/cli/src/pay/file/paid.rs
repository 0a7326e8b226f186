//! Which of a payer's lines its statement shows to be paid, or perhaps paid.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail, ensure};
use kedge_ledger::{AccountId, Nonce, Reference, Transfer};
use kedge_service::Recorded;
use uuid::Uuid;

use super::{
    alike::{Alike, Clue, Side, Terms, clues, clues_of_saving, clues_of_showing},
    holds::Capture,
};
use crate::{
    pay::read::{Payout, Request},
    saved::are_other_dates,
};

pub(super) struct Paid<'a> {
    /// The file's references, each with the transfers that have paid it.
    exact: HashMap<[u8; 16], Vec<(Transfer, Recorded)>>,
    /// The reference that each leg of a capture has paid on behalf of its hold.
    captured: BTreeMap<Nonce, Reference>,
    /// Whom each hold that was seen open is for.
    held_for: BTreeMap<Nonce, AccountId>,
    /// The transfers that may have paid a line under another spelling. A transfer whose very
    /// reference is in the file belongs to that line, and is not here.
    alike: Alike<Transfer>,
    /// For each line, another that may be the same payment, as in two copies of a file that were joined.
    twins: HashMap<u64, &'a Payout>,
}

impl<'a> Paid<'a> {
    /// The `payouts` must have one payer.
    pub(super) fn new(payouts: &[&'a Payout]) -> Self {
        let references = payouts.iter().flat_map(|it| [it.request.reference, it.strict_reference]);
        let exact = references.map(|it| (it.0, Vec::new())).collect();
        let mut alike = Alike::new();
        payouts.iter().flat_map(|it| clues_of(it)).for_each(|clue| alike.watch(clue));
        let (captured, held_for) = Default::default();
        Self { exact, captured, held_for, alike, twins: twins(payouts) }
    }

    /// Notes a transfer that has taken the payer's money.
    pub(super) fn add(&mut self, transfer: Transfer, recorded: Recorded) {
        self.add_as(transfer.reference, transfer, recorded);
    }

    /// Notes that a transfer that has been added is held for `payee`, whom its capture would pay.
    pub(super) fn add_hold(&mut self, placed: Transfer, payee: AccountId) {
        if !self.exact.contains_key(&placed.reference.0) {
            self.held_for.insert(placed.nonce, payee);
            let named = Transfer { payee, ..placed };
            self.update_alike(&named, |paid| paid.push(named));
        }
    }

    /// Whether a line has the reference of the capture's hold, or perhaps another spelling of it.
    pub(super) fn may_have_paid(&self, Capture { placed, leg, .. }: &Capture) -> bool {
        let for_hold = Transfer { reference: placed.reference, ..*leg };
        self.exact.contains_key(&placed.reference.0)
            || clues_of_paid(&for_hold).into_iter().any(|it| self.alike.is_watched(it))
    }

    /// Notes where a hold's money has gone, as a payment of the hold's reference.
    pub(super) fn add_capture(&mut self, Capture { placed, leg, recorded }: Capture) {
        self.captured.insert(leg.nonce, placed.reference);
        self.add_as(placed.reference, leg, recorded);
        // That says more than the hold, so it comes first.
        if let Some(paid) = self.exact.get_mut(&placed.reference.0) {
            paid.rotate_right(1);
        }
    }

    fn add_as(&mut self, reference: Reference, transfer: Transfer, recorded: Recorded) {
        let named = Transfer { reference, ..transfer };
        match self.exact.get_mut(&reference.0) {
            Some(paid) => paid.push((transfer, recorded)),
            None => self.update_alike(&named, |paid| paid.push(named)),
        }
    }

    /// Notes that a transfer has come back, which leaves its reference unpaid, and its hold's.
    pub(super) fn remove(&mut self, transfer: Transfer) {
        if let Some(&payee) = self.held_for.get(&transfer.nonce) {
            let named = Transfer { payee, ..transfer };
            self.update_alike(&named, |paid| paid.retain(|it| *it != named));
        }
        let of_hold = self.captured.get(&transfer.nonce).copied();
        for reference in of_hold.into_iter().chain([transfer.reference]) {
            let named = Transfer { reference, ..transfer };
            match self.exact.get_mut(&reference.0) {
                Some(paid) => paid.retain(|(it, _)| *it != transfer),
                None => self.update_alike(&named, |paid| paid.retain(|it| *it != named)),
            }
        }
    }

    /// The transfer that has paid `payout`, and its record. Fails if its reference has been paid
    /// differently, or if a transfer or another line may or may not be the same payment.
    pub(super) fn find(&self, payout: &Payout) -> Result<Option<(Transfer, Recorded)>> {
        let request = payout.request;
        for reference in [payout.strict_reference, request.reference] {
            let all = &self.exact[&reference.0];
            let is_same = |it: Transfer| {
                it.leg()
                    == Request { reference: it.reference, ..request }.with_nonce(it.nonce).leg()
            };
            // A leg of a capture belongs to the line that has its own reference, if there is one.
            let is_free = |it: Transfer| {
                [payout.strict_reference, request.reference].contains(&it.reference)
                    || !self.exact.contains_key(&it.reference.0)
            };
            // A hold and its capture can both have the reference.
            let best =
                all.iter().min_by_key(|it| (!is_same(it.0), is_same(it.0) && !is_free(it.0)));
            if let Some(&(paid, recorded)) = best {
                let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
                ensure!(is_same(paid), "{id} has paid this reference, as {amount} to {payee}");
                ensure!(
                    is_free(paid),
                    "{id} has captured the hold with this reference, and has another line's. It is \
                     one payment, so take one of the two lines out"
                );
                return Ok(Some((paid, recorded)));
            }
        }
        let mut alike = clues_of(payout).into_iter().flat_map(|clue| self.alike.others(clue));
        let alike =
            alike.find(|it| !are_other_dates(as_text(&it.reference).unwrap_or(""), &payout.name));
        let doubt = if let Some(paid) = alike {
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
        } else if let Some(Payout { line, name, .. }) = self.twins.get(&payout.line) {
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

    fn update_alike(&mut self, transfer: &Transfer, change: impl Fn(&mut Vec<Transfer>)) {
        for clue in clues_of_paid(transfer) {
            self.alike.items(clue).map(&change);
        }
    }
}

fn clues_of_paid(transfer: &Transfer) -> Vec<Clue> {
    // The ledger does not say whether the reference was written as text.
    let in_hexadecimal = transfer.reference.to_string();
    let texts = as_text(&transfer.reference).into_iter().chain([&in_hexadecimal[..]]);
    let terms = (transfer.payee, transfer.amount);
    let typed = texts.clone().filter(|_| transfer.reference != Reference::default());
    let of_showing = typed.flat_map(|it| clues_of_showing(it, terms, Side::Paid));
    let clues = texts.flat_map(|it| clues(it, terms)).chain(of_showing);
    let text = as_text(&transfer.reference);
    let of_saving = text.into_iter().flat_map(|it| clues_of_saving(it, Side::Paid));
    clues.chain(text.map(spacing)).chain(of_saving).collect()
}

fn clues_of(payout: &Payout) -> Vec<Clue> {
    let mut clues = clues(&payout.name, terms(payout));
    clues.extend(payout.is_padded.then(|| spacing(&payout.name)));
    clues.extend(clues_of_saving(&payout.name, Side::Line));
    clues.extend(clues_of_showing(&payout.name, terms(payout), Side::Line));
    clues
}

/// Spaces that may have been meant make the very reference that was paid, whatever the terms.
fn spacing(reference: &str) -> Clue {
    Clue::new(("spacing", reference.trim()), reference)
}

const RESAVED: &str = "and a spreadsheet or an editor can turn one reference into the other";

fn twins<'a>(payouts: &[&'a Payout]) -> HashMap<u64, &'a Payout> {
    let (mut sorted, mut twins) = (payouts.to_vec(), HashMap::new());
    sorted.sort_by_key(|it| terms(it));
    for group in sorted.chunk_by(|a, b| terms(a) == terms(b)).filter(|it| it.len() > 1) {
        let mut earlier = Alike::<&Payout>::new();
        for &payout in group {
            for clue in clues(&payout.name, terms(payout)) {
                let is_twin = |it: &&&Payout| {
                    it.line != payout.line && !are_other_dates(&it.name, &payout.name)
                };
                let other = earlier.others(clue).find(is_twin);
                if let Some(&other) = other {
                    twins.extend([(payout.line, other), (other.line, payout)]);
                }
                earlier.watch(clue);
                earlier.items(clue).expect("it is watched").push(payout);
            }
        }
    }
    twins
}

fn terms(payout: &Payout) -> Terms {
    (payout.request.payee, payout.request.amount)
}

fn is_respaced(payout: &Payout, transfer: &Transfer) -> bool {
    as_text(&transfer.reference).is_some_and(|text| text.trim() == payout.name)
}

fn as_text(reference: &Reference) -> Option<&str> {
    let text = str::from_utf8(&reference.0).ok()?.trim_end_matches('\0');
    let is_binary = text.contains(|it: char| it.is_control() && !it.is_whitespace());
    (!text.is_empty() && !is_binary).then_some(text)
}
