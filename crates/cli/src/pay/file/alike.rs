//! Finds the payments that may be one and the same, though their references differ.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
};

use kedge_ledger::{AccountId, Amount};

use crate::saved;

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
    pub(super) fn new(common: impl Hash, form: &str) -> Self {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        Self { common: hasher.hash_one(common), form: hasher.hash_one(form) }
    }
}

/// References that are known to mean the same need share only one of the terms, since the other may
/// have been edited. With both terms the same, it is enough that nothing tells the references apart.
pub(super) fn clues(reference: &str, (payee, amount): Terms) -> Vec<Clue> {
    let values = saved::values(reference).into_iter().flat_map(|(value, form)| {
        [Clue::new(("payee", payee, &value), &form), Clue::new(("amount", amount.0, &value), &form)]
    });
    let traces = saved::traces(reference).into_iter();
    let traces = traces.map(|(kept, form)| Clue::new(("both", payee, amount.0, kept), &form));
    values.chain(traces).collect()
}

/// Which of two payments a reference is of.
#[derive(Clone, Copy)]
pub(super) enum Side {
    /// The one in the ledger.
    Paid,
    /// The one in the file, which may have been saved since.
    Line,
}

/// What saving a file makes of a reference is held back whatever its terms, as the reference itself is.
/// It goes one way only, since `2027.10` may well follow `2027.1`.
pub(super) fn clues_of_saving(reference: &str, side: Side) -> impl Iterator<Item = Clue> {
    let (traces, form) = match side {
        Side::Paid => (saved::before_saving(reference), "paid"),
        Side::Line => (saved::after_saving(reference), "line"),
    };
    traces.into_iter().map(move |kept| Clue::new(("saving", kept), form))
}

/// What a spreadsheet shows for a reference is held back if it shares one of the terms.
pub(super) fn clues_of_showing(
    reference: &str,
    (payee, amount): Terms,
    side: Side,
) -> impl Iterator<Item = Clue> {
    let (values, form) = match side {
        Side::Paid => (saved::as_typed(reference), "paid"),
        Side::Line => (saved::as_shown(reference), "line"),
    };
    values.into_iter().flat_map(move |it| {
        [Clue::new(("shown to", payee, &it), form), Clue::new(("shown for", amount.0, &it), form)]
    })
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
