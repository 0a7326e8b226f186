//! What a spreadsheet can do to a customer's name, and what it can have made the name of.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    months::{WordedDate, is_common_month},
    text::runs,
    value::{is_digits, is_error, is_truth},
};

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

/// Whether a customer's name can be what a spreadsheet made of another, or be turned into another,
/// in ways that are too many to look up. It decides which till funds an account, so it must not change.
pub(super) fn may_be_respelled_name(name: &str) -> bool {
    let plain = name.to_lowercase();
    if is_digits(name) {
        return name.bytes().all(|it| it == b'0');
    }
    match kind(&plain) {
        Kind::Text => false,
        Kind::Worded => has_month(&plain),
        // Hyphens make a value only as a date, which has a month.
        Kind::Value if plain.contains('-') && !plain.contains('e') => {
            numbers(&plain).any(|it| it.len() <= 2)
        }
        Kind::Value => true,
    }
}

/// What a spreadsheet can take a text for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Only for text.
    Text,
    /// For a value if its one word is a month or a currency, in any language.
    Worded,
    /// For a value or a formula.
    Value,
}

fn kind(plain: &str) -> Kind {
    if is_error(plain) || plain.starts_with(['=', '+', '-', '@']) || is_truth(plain) {
        return Kind::Value;
    }
    let runs = runs(plain);
    let is_word = |at: usize| {
        let follows_digit = at > 0 && runs[at - 1].starts_with(char::is_numeric);
        let is_letter = runs[at].chars().count() == 1;
        // Exponents and times have these, and dates in Chinese, Japanese and Korean.
        let is_mark =
            follows_digit && is_letter && (!runs[at].is_ascii() || "etz".contains(runs[at]));
        runs[at].starts_with(char::is_alphabetic) && !is_mark && !["am", "pm"].contains(&runs[at])
    };
    let words = (0..runs.len()).filter(|&at| is_word(at)).count();
    let numbers = runs.iter().filter(|it| it.starts_with(char::is_numeric)).count();
    match (words, numbers) {
        (0, 1..) => Kind::Value,
        (1, 1 | 2) => Kind::Worded,
        (1, 3..) if plain.contains([':', ' ', ',']) => Kind::Worded,
        // A date can begin with its day of the week.
        (2, 2..) if has_month(plain) && plain.contains(' ') => Kind::Worded,
        _ => Kind::Text,
    }
}

fn numbers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty())
}

fn has_month(plain: &str) -> bool {
    plain.split(|it: char| !it.is_alphabetic()).any(is_common_month)
}
