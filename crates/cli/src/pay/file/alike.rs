//! Finds the payments that may be one and the same, though their references differ.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
};

use kedge_ledger::{AccountId, Amount, Reference, Transfer};

use crate::{pay::read::Payout, saved};

/// A payment's payee and amount.
pub(super) type Terms = (AccountId, Amount);

/// Two payments may be one if they have something in common, in different forms. Both are kept as
/// hashes, since a long file has millions.
#[derive(Clone, Copy)]
pub(super) struct Clue {
    common: u64,
    form: u64,
}

impl Clue {
    fn new(common: impl Hash, form: &str) -> Self {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        Self { common: hasher.hash_one(common), form: hasher.hash_one(form) }
    }
}

/// Which of two payments a reference is of.
#[derive(Clone, Copy)]
enum Side {
    /// The one in the ledger.
    Paid,
    /// The one in the file, which may have been saved since.
    Line,
}

/// References with the same words need share only one of the terms, since the other may have been
/// edited. With both terms the same, it is enough that nothing tells the references apart.
fn clues(reference: &str, terms: Terms) -> Vec<Clue> {
    // The ledger has only bytes or a hash of such a one, which are compared as they are.
    if reference.len() > size_of::<Reference>() {
        return Vec::new();
    }
    let traces = saved::traces(reference).into_iter();
    let traces = traces.map(|(kept, form)| Clue::new(("both", terms, kept), &form));
    traces.chain(with_either(("words", saved::plain_words(reference)), terms, reference)).collect()
}

/// What a code page makes of a reference. It goes one way only, so one series does not meet itself.
fn clues_of_encoding(reference: &str, terms: Terms, side: Side) -> Vec<Clue> {
    let (garbled, lost, form) = match side {
        Side::Paid => (saved::before_garbling(reference), saved::before_loss(reference), "paid"),
        Side::Line => (saved::after_garbling(reference), saved::after_loss(reference), "line"),
    };
    let garbled = garbled.map(|kept| Clue::new(("garbled", kept), form));
    let lost = lost.into_iter().flat_map(|kept| with_either(("lost", kept), terms, form));
    lost.chain(garbled).collect()
}

/// The hexadecimal digits of a text can all be decimal, and a spreadsheet then rounds them as a number.
fn clue_of_digits(digits: &str, terms: Terms, side: Side) -> Option<Clue> {
    let is_long = digits.replace(',', ".").parse().is_ok_and(|it: f64| (1e31..1e32).contains(&it));
    let form = match side {
        Side::Paid => "paid",
        Side::Line => "line",
    };
    is_long.then(|| Clue::new(("digits", terms), form))
}

fn with_either(common: impl Hash, (payee, amount): Terms, form: &str) -> [Clue; 2] {
    [Clue::new(("payee", payee, &common), form), Clue::new(("amount", amount, &common), form)]
}

/// Items by their clues. A series has many items and few forms.
pub(super) struct Alike<T>(HashMap<u64, Vec<(u64, Vec<T>)>>);

impl<T> Alike<T> {
    pub(super) fn new() -> Self {
        Self(HashMap::new())
    }

    /// Makes room for the items that have the same in common as `clue`.
    pub(super) fn watch(&mut self, clue: Clue) {
        self.0.entry(clue.common).or_default();
    }

    pub(super) fn is_watched(&self, clue: Clue) -> bool {
        self.0.contains_key(&clue.common)
    }

    /// The items with this very clue, if it is watched.
    pub(super) fn items(&mut self, clue: Clue) -> Option<&mut Vec<T>> {
        let forms = self.0.get_mut(&clue.common)?;
        let at = forms.iter().position(|(it, _)| *it == clue.form).unwrap_or_else(|| {
            forms.reserve_exact(1);
            forms.push((clue.form, Vec::with_capacity(1)));
            forms.len() - 1
        });
        Some(&mut forms[at].1)
    }

    /// The items that have the same in another form.
    pub(super) fn others(&self, clue: Clue) -> impl Iterator<Item = &T> {
        let forms = self.0.get(&clue.common).into_iter().flatten();
        forms.filter(move |(it, _)| *it != clue.form).flat_map(|(_, items)| items)
    }
}

pub(super) fn clues_of_paid(transfer: &Transfer) -> Vec<Clue> {
    let Some(text) = as_text(&transfer.reference) else { return Vec::new() };
    let terms = (transfer.payee, transfer.amount);
    let mut clues = clues(text, terms);
    clues.push(spacing(text));
    clues.extend(clues_of_encoding(text, terms, Side::Paid));
    // The ledger does not say whether the reference was written as text.
    clues.extend(clue_of_digits(&transfer.reference.to_string(), terms, Side::Paid));
    clues
}

pub(super) fn clues_of(payout: &Payout) -> Vec<Clue> {
    let mut clues = clues(&payout.name, terms(payout));
    clues.extend(payout.is_padded.then(|| spacing(&payout.name)));
    clues.extend(clues_of_encoding(&payout.name, terms(payout), Side::Line));
    clues.extend(clue_of_digits(&payout.name, terms(payout), Side::Line));
    clues
}

/// Spaces that may have been meant make the very reference that was paid, whatever the terms.
fn spacing(reference: &str) -> Clue {
    Clue::new(("spacing", reference.trim()), reference)
}

/// For each line, another with its terms that may be the same payment.
pub(super) fn twins<'a>(payouts: &[&'a Payout]) -> HashMap<u64, &'a Payout> {
    let (mut sorted, mut twins) = (payouts.to_vec(), HashMap::new());
    sorted.sort_by_key(|it| terms(it));
    for group in sorted.chunk_by(|a, b| terms(a) == terms(b)).filter(|it| it.len() > 1) {
        let mut earlier = Alike::<&Payout>::new();
        for &payout in group {
            for clue in clues(&payout.name, terms(payout)) {
                if let Some(&other) = earlier.others(clue).find(|it| it.line != payout.line) {
                    twins.extend([(payout.line, other), (other.line, payout)]);
                }
                earlier.watch(clue);
                earlier.items(clue).expect("it is watched").push(payout);
            }
        }
    }
    twins
}

pub(super) fn terms(payout: &Payout) -> Terms {
    (payout.request.payee, payout.request.amount)
}

pub(super) fn as_text(reference: &Reference) -> Option<&str> {
    let text = str::from_utf8(&reference.0).ok()?.trim_end_matches('\0');
    let is_binary = text.contains(|it: char| it.is_control() && !it.is_whitespace());
    (!text.is_empty() && !is_binary).then_some(text)
}
