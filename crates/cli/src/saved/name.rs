//! What a spreadsheet can do to a customer's name, and what it can have made the name of.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{form::may_be_respelled_name, months::WordedDate, value::is_digits};

/// The widest padding with zeros under which a whole number is looked up.
pub(crate) const MAX_WIDTH: usize = 20;

/// The names that a spreadsheet can have turned into a given one, beside those that are looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origins {
    /// No value is written so.
    None,
    /// It is an ordinary name, but a value can be written so too: `46418`, `sty-27` or `PRAWDA`.
    /// Nothing is assumed of which value, so any name that [`is_frail`] may be its origin.
    Frail,
    /// It looks like a spreadsheet's work, as `12-Oct` does.
    Any,
}

impl Origins {
    pub(crate) fn of(name: &str) -> Self {
        let date = WordedDate::read(name).filter(|it| it.is_separated);
        let has_month = date.as_ref().is_some_and(|it| !it.months().is_empty());
        let has_day = name.starts_with(|it: char| it.is_ascii_digit());
        let is_number = is_digits(name) && name.len() <= MAX_WIDTH;
        let may_be_truth = name.bytes().all(|it| it.is_ascii_uppercase());
        if may_be_respelled_name(name) || (has_day && has_month) {
            Self::Any
        } else if is_number || date.is_some() || may_be_truth {
            Self::Frail
        } else {
            Self::None
        }
    }
}

/// Whether a spreadsheet can take the name for a value, and write one from which no lookup finds it.
pub(crate) fn is_frail(name: &str) -> bool {
    if is_digits(name) {
        return name.len() > MAX_WIDTH && name.trim_start_matches('0').len() <= MAX_WIDTH;
    }
    may_be_respelled_name(name) || WordedDate::read(name).is_some_and(|it| !it.months().is_empty())
}
