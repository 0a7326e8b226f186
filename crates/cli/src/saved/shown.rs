//! Values that are typed in one way and shown in another, as `14:30` is in `02:30:00 PM`.
//!
//! This goes one way only. No text is read as the same value on both sides, so the references of
//! one series never meet.

use super::value::{KEPT_DIGITS, Value, dates, is_digits, words};

/// What a typed text has in common with the text that a spreadsheet shows for it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) enum Shown {
    /// A number that is shown in plain digits.
    Digits(String),
    /// The first digits of a number that is shown with an exponent.
    Exponent(String),
    /// A month and a day, and the year without its century if one was typed.
    Date(i8, i8, Option<i16>),
    /// The seconds since midnight, of a time that is shown with `AM` or `PM`.
    Time(u32),
    /// The ASCII of a text whose other characters a code page lacks.
    Ascii(String),
}

/// What can be shown of `text`.
pub(crate) fn as_typed(text: &str) -> Vec<Shown> {
    let (plain, mut found) = (text.to_lowercase(), Vec::new());
    if let Some(number) = number(&plain) {
        let is_id = plain.contains('e') || plain.len() > 16;
        found.extend(is_id.then(|| digits(number)));
        found.extend((!has_signed_exponent(text)).then(|| exponent(number)));
    }
    if !is_short_date(text) {
        found.extend(dates(&plain).into_iter().filter_map(|value| match value {
            Value::Date(it) if it.year() / 100 != 20 => {
                Some(Shown::Date(it.month(), it.day(), Some(it.year() % 100)))
            }
            Value::MonthAndDay(month, day) => Some(Shown::Date(month, day, None)),
            _ => None,
        }));
    }
    found.extend(seconds(text).map(Shown::Time));
    found.extend((!text.is_ascii() && !text.contains(LOST)).then(|| ascii(text)));
    found
}

/// What `text` can be showing.
pub(crate) fn as_shown(text: &str) -> Vec<Shown> {
    let mut found = Vec::new();
    if let Some(number) = number(text) {
        let is_shortest = text.len() <= 16 && number.to_string() == text.replace(',', ".");
        found.extend(is_shortest.then(|| digits(number)));
        found.extend(has_signed_exponent(text).then(|| exponent(number)));
    }
    if is_short_date(text) {
        for value in dates(text) {
            // A spreadsheet puts a short year last.
            if let Value::Date(it) = value
                && text.ends_with(&format!("{:02}", it.year() % 100))
            {
                let years = [None, Some(it.year() % 100)];
                found.extend(years.map(|year| Shown::Date(it.month(), it.day(), year)));
            }
        }
    }
    for (half, start) in [(" AM", 0), (" PM", NOON)] {
        let time = text.strip_suffix(half).and_then(seconds);
        found.extend(time.map(|it| Shown::Time(start + it % NOON)));
    }
    found.extend(text.contains(LOST).then(|| ascii(text)));
    found
}

const NOON: u32 = 12 * 3600;
/// What stands for a character that a code page lacks.
const LOST: [char; 2] = ['?', char::REPLACEMENT_CHARACTER];

fn number(text: &str) -> Option<f64> {
    text.replace(',', ".").parse().ok().filter(|it: &f64| it.is_finite())
}

fn digits(number: f64) -> Shown {
    Shown::Digits(format!("{number:.*e}", KEPT_DIGITS as usize - 1))
}

fn exponent(number: f64) -> Shown {
    Shown::Exponent(format!("{number:.2e}"))
}

fn ascii(text: &str) -> Shown {
    Shown::Ascii(text.replace(|it: char| !it.is_ascii() || it == '?', ""))
}

fn has_signed_exponent(text: &str) -> bool {
    text.contains("E+") || text.contains("E-")
}

/// Whether it has the form of `14.03.85` or `03/14/85`.
fn is_short_date(text: &str) -> bool {
    let is_pair = |it: &&str| it.len() == 2 && is_digits(it);
    text.len() == 8 && text.matches(['.', '/']).count() == 2 && words(text).iter().all(is_pair)
}

fn seconds(text: &str) -> Option<u32> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let add = |sum: u32, part: &str| Some(sum * 60 + u32::from(part.parse::<u8>().ok()?));
    [hours, minutes, seconds].into_iter().try_fold(0, add)
}
