//! Which of a payer's lines its statement shows to be paid, or perhaps paid.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail, ensure};
use kedge_ledger::{AccountId, Nonce, Reference, Transfer};
use kedge_service::Recorded;
use uuid::Uuid;

use super::{
    alike::{Alike, Terms, as_text, clues_of, clues_of_paid, terms, twins},
    holds::Capture,
    run::RunLines,
};
use crate::{
    pay::read::{Payout, Request, parse_reference},
    saved::may_be_value,
};

pub(super) type Payment = (Transfer, Recorded);

pub(super) struct Paid<'a> {
    /// The file's references, each with the transfers that have paid it.
    exact: HashMap<[u8; 16], (&'a Payout, Vec<Payment>)>,
    run: RunLines,
    /// The payments whose references are values, and are not in the file. Any value may be one of those.
    values: BTreeMap<Nonce, Transfer>,
    /// The payments whose references are formulas, and are not in the file. Any text may be one of those.
    formulas: BTreeMap<Nonce, Transfer>,
    /// The payments on a line's terms whose references are not in the file.
    unlisted: HashMap<Terms, HashMap<[u8; 16], Transfer>>,
    /// The first payment that is a line's. A file of one line has no such witness, and so has 0 here.
    first_listed: Option<Nonce>,
    /// The user has confirmed that the file repeats no order below this nonce.
    checked_below: Nonce,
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
    pub(super) fn new(
        payouts: &[&'a Payout],
        run: Option<Reference>,
        checked_below: Nonce,
    ) -> Self {
        let references =
            |it: &'a Payout| [it.own_reference, it.strict_reference].map(|own| (own, it));
        let references =
            payouts.iter().copied().flat_map(references).filter(|it| Some(it.0) != run);
        let mut alike = Alike::new();
        payouts.iter().flat_map(|it| clues_of(it)).for_each(|clue| alike.watch(clue));
        Self {
            exact: references.map(|(reference, line)| (reference.0, (line, Vec::new()))).collect(),
            run: RunLines::new(payouts, run),
            values: BTreeMap::new(),
            formulas: BTreeMap::new(),
            unlisted: payouts.iter().map(|it| (terms(it), HashMap::new())).collect(),
            first_listed: (payouts.len() == 1).then_some(Nonce(0)),
            checked_below,
            captured: BTreeMap::new(),
            held_for: BTreeMap::new(),
            alike,
            twins: twins(payouts),
        }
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
        if let Some((_, paid)) = self.exact.get_mut(&placed.reference.0) {
            paid.rotate_right(1);
        }
    }

    fn add_as(&mut self, reference: Reference, transfer: Transfer, recorded: Recorded) {
        let named = Transfer { reference, ..transfer };
        if Some(reference) == self.run.reference || self.exact.contains_key(&reference.0) {
            self.first_listed.get_or_insert(transfer.nonce);
        }
        if Some(reference) == self.run.reference {
            return self.run.add((transfer, recorded));
        }
        if let Some((line, paid)) = self.exact.get_mut(&reference.0) {
            self.run.count_outside(&transfer, line.needs_run.into());
            return paid.push((transfer, recorded));
        }
        if as_text(&reference).is_some_and(|text| text.starts_with('=')) {
            self.formulas.insert(named.nonce, named);
        }
        if !self.run.is_empty() && is_value(&reference) {
            self.values.insert(named.nonce, named);
        }
        if let Some(unlisted) = self.unlisted.get_mut(&(named.payee, named.amount)) {
            unlisted.insert(reference.0, named);
        }
        self.update_alike(&named, |paid| paid.push(named));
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
            if Some(reference) == self.run.reference {
                self.run.remove(transfer);
                continue;
            }
            if let Some((line, paid)) = self.exact.get_mut(&reference.0) {
                for _ in paid.extract_if(.., |(it, _)| *it == transfer) {
                    self.run.count_outside(&transfer, -isize::from(line.needs_run));
                }
                continue;
            }
            for doubts in [&mut self.values, &mut self.formulas] {
                if doubts.get(&named.nonce) == Some(&named) {
                    doubts.remove(&named.nonce);
                }
            }
            if let Some(unlisted) = self.unlisted.get_mut(&(named.payee, named.amount))
                && unlisted.get(&reference.0) == Some(&named)
            {
                unlisted.remove(&reference.0);
            }
            self.update_alike(&named, |paid| paid.retain(|it| *it != named));
        }
    }

    /// The transfer that has paid `payout`, and its record. Fails if it has been paid differently, or
    /// if a transfer or another line may or may not be the same payment.
    pub(super) fn find(&self, payout: &Payout) -> Result<Option<Payment>> {
        if let Some(paid) = self.find_by_reference(payout)? {
            return Ok(Some(paid));
        }
        if payout.needs_run
            && let Some(paid) = self.run.find(payout)?
        {
            return Ok(Some(paid));
        }
        self.run.ensure_unchanged(self.checked_below)?;
        self.ensure_unlike_unchecked(payout)?;
        self.ensure_unlike(payout)?;
        Ok(None)
    }

    fn find_by_reference(&self, payout: &Payout) -> Result<Option<Payment>> {
        let references = [payout.strict_reference, payout.own_reference];
        // A leg of a capture belongs to the line that has its own reference, if that line needs it.
        let is_free = |it: Transfer| references.contains(&it.reference) || !self.is_needed(it);
        // A hold and its capture can both have the reference.
        let rank = |&&(it, _): &&Payment| {
            let is_same = pays(it, payout);
            (!is_same, is_same && !is_free(it), is_same && self.pays_other_hold(it, payout))
        };
        let mut lists = references.iter().filter_map(|it| self.exact.get(&it.0));
        let Some(&(paid, recorded)) = lists.find_map(|(_, all)| all.iter().min_by_key(rank)) else {
            return Ok(None);
        };
        let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
        ensure!(pays(paid, payout), "{id} has paid this reference, as {amount} to {payee}");
        ensure!(
            is_free(paid),
            "{id} has captured the hold with this reference, and has another line's. It is one \
             payment, so take one of the two lines out"
        );
        Ok(Some((paid, recorded)))
    }

    /// Whether the line with the reference of `leg` is paid by it, and by nothing else of its own.
    fn is_needed(&self, leg: Transfer) -> bool {
        self.exact.get(&leg.reference.0).is_some_and(|(line, all)| {
            let is_own = |&(it, _): &Payment| pays(it, line) && !self.pays_other_hold(it, line);
            pays(leg, line) && !all.iter().any(is_own)
        })
    }

    /// Whether `transfer` has captured a hold that has the reference of another line than `payout`.
    fn pays_other_hold(&self, transfer: Transfer, payout: &Payout) -> bool {
        let of_hold = self.captured.get(&transfer.nonce).and_then(|it| self.exact.get(&it.0));
        of_hold.is_some_and(|(line, _)| line.line != payout.line)
    }

    /// Fails if `payout` may repeat a payment that no line accounts for, and the user has not checked.
    fn ensure_unlike_unchecked(&self, payout: &Payout) -> Result<()> {
        let doubts = if payout.needs_run { &self.values } else { &self.formulas };
        let value = doubts.range(self.checked_below..).next_back().map(|(_, it)| *it);
        let (paid, doubt) = match value {
            Some(paid) => (paid, "a spreadsheet can turn such a reference into any other"),
            None => match self.paid_cut_short(payout) {
                Some(paid) => (paid, "that may be this line from a file that was cut short"),
                None => return Ok(()),
            },
        };
        bail!(
            "{}, and {doubt}. Take out any lines that this and earlier orders have paid, and add \
             --after-checking={}/{}",
            describe(&paid),
            paid.payer,
            paid.nonce.next()
        )
    }

    /// A payment on the line's terms, whose reference is the start of the line's. So that `rent-10` can
    /// follow `rent-1`, it counts only if it is the last on those terms, or follows a line of this file.
    fn paid_cut_short(&self, payout: &Payout) -> Option<Transfer> {
        let unlisted = Some(&self.unlisted[&terms(payout)]).filter(|it| !it.is_empty())?;
        let starts =
            payout.name.char_indices().skip(1).map(|(end, _)| payout.name[..end].trim_end());
        let paid = starts.filter_map(|start| unlisted.get(&parse_reference(start).ok()?.0));
        let may_be_of_file = |it: &Transfer| {
            self.first_listed.is_some_and(|first| first <= it.nonce)
                || unlisted.values().all(|other| other.nonce <= it.nonce)
        };
        let paid = paid.copied().filter(|it| it.nonce >= self.checked_below);
        paid.filter(may_be_of_file).max_by_key(|it| it.nonce)
    }

    /// Fails if an editor or a code page may have made the line's reference of another.
    fn ensure_unlike(&self, payout: &Payout) -> Result<()> {
        let mut alike = clues_of(payout).into_iter().flat_map(|clue| self.alike.others(clue));
        let is_checked = |it: &Transfer| it.nonce < self.checked_below && is_value(&it.reference);
        let doubt = if let Some(paid) = alike.find(|it| !is_checked(it)) {
            if is_respaced(payout, paid) {
                let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
                format!(
                    "{id} has paid this reference but for spaces round it, as {amount} to {payee}"
                )
            } else {
                format!("{}, {RESAVED}", describe(paid))
            }
        } else if let Some(Payout { line, name, .. }) = self.twins.get(&payout.line) {
            format!("line {line} pays the same as `{name}`, {RESAVED}")
        } else {
            return Ok(());
        };
        bail!(
            "{doubt}. If that is this line's payment, take the line out. If it is another, write \
             this line's reference as {}",
            Uuid::from_bytes(payout.own_reference.0)
        )
    }

    fn update_alike(&mut self, transfer: &Transfer, change: impl Fn(&mut Vec<Transfer>)) {
        for clue in clues_of_paid(transfer) {
            self.alike.items(clue).map(&change);
        }
    }
}

const RESAVED: &str = "and a spreadsheet or an editor can turn one reference into the other";

fn pays(transfer: Transfer, payout: &Payout) -> bool {
    let request = Request { reference: transfer.reference, ..payout.request };
    transfer.leg() == request.with_nonce(transfer.nonce).leg()
}

fn is_value(reference: &Reference) -> bool {
    match as_text(reference) {
        Some(text) => may_be_value(text),
        None => *reference != Reference::default() && may_be_value(&reference.to_string()),
    }
}

fn describe(paid: &Transfer) -> String {
    let text = as_text(&paid.reference).map(|it| it.replace(char::is_control, " "));
    let text = text.unwrap_or_else(|| paid.reference.to_string());
    format!("{} has paid {} to {} as `{text}`", paid.id(), paid.amount, paid.payee)
}

fn is_respaced(payout: &Payout, transfer: &Transfer) -> bool {
    as_text(&transfer.reference).is_some_and(|text| text.trim() == payout.name)
}
