//! Values that are typed in one way and shown in another, as `14:30` is in `02:30:00 PM`.
//!
//! This goes one way only, so two references of one series never meet.

use super::value::{KEPT_DIGITS, Value, as_numbers, dates, is_digits, words};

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
    /// The same, of a time that was typed with `AM` or `PM` and is shown without.
    Time24(u32),
    /// A time that has decimals: what comes before them, and the hundredths.
    Lap(u32, i64),
    /// The hundredths of a percentage.
    Percent(i64),
    /// A fraction that was typed after a zero, as in `0 1/3`.
    Fraction(String),
    /// The ASCII of a text whose other characters a code page lacks.
    Ascii(String),
}

/// What can be shown of `text`.
pub(crate) fn as_typed(text: &str) -> Vec<Shown> {
    let (plain, mut found) = (text.to_lowercase(), Vec::new());
    if let Some(number) = number(&plain) {
        let is_id = plain.contains('e') || plain.len() > 16;
        found.extend(is_id.then(|| digits(number)));
        found.extend(number.is_subnormal().then(|| digits(0.0)));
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
    if let Some(time) = seconds_with_half(&plain) {
        found.extend((!text.get(..8).is_some_and(is_full_time)).then_some(Shown::Time(time)));
        found.push(Shown::Time24(time));
    }
    found.extend(lap(text).filter(|_| !has_only_pairs(text)));
    found.extend(percents(text).filter(|it| it.1 != 2).map(|it| it.0));
    found.extend(text.strip_prefix("0 ").and_then(fraction));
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
    found.extend(seconds(text).filter(|_| is_full_time(text)).map(Shown::Time24));
    found.extend(lap(text).filter(|_| has_only_pairs(text)));
    found.extend(percents(text).filter(|it| it.1 == 2).map(|it| it.0));
    found.extend(fraction(text));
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
    text.len() == 8 && text.matches(['.', '/']).count() == 2 && has_only_pairs(text)
}

/// Whether it has the form of `09:30:00`.
fn is_full_time(text: &str) -> bool {
    text.len() == 8 && text.matches(':').count() == 2 && has_only_pairs(text)
}

fn has_only_pairs(text: &str) -> bool {
    words(text).iter().all(|it| it.len() == 2 && is_digits(it))
}

/// Reads a time such as `3am` or `9:30 pm`.
fn seconds_with_half(plain: &str) -> Option<u32> {
    [("am", 0), ("pm", NOON)].into_iter().find_map(|(half, start)| {
        let time = plain.strip_suffix(half)?.trim_end();
        let time = seconds(time).or_else(|| seconds(&format!("{time}:0")))?;
        (time < NOON + 3600).then_some(start + time % NOON)
    })
}

fn lap(text: &str) -> Option<Shown> {
    let (whole, decimals) = text.split_once(['.', ',']).filter(|it| is_digits(it.1))?;
    Some(Shown::Lap(seconds(whole)?, hundredths(number(&format!("0.{decimals}"))?)))
}

/// The ways to read a percentage, each with its count of decimals.
fn percents(text: &str) -> impl Iterator<Item = (Shown, usize)> {
    let numbers = text.strip_suffix('%').into_iter().flat_map(|it| as_numbers(it.trim_end()));
    numbers.map(|(number, decimals)| (Shown::Percent(hundredths(number)), decimals))
}

/// Rounds a half up, even where the nearest float is just below it, as for 1.005.
fn hundredths(number: f64) -> i64 {
    ((number * 1e8).round() / 1e6).round() as i64
}

fn fraction(text: &str) -> Option<Shown> {
    let (above, below) = text.split_once('/')?;
    (is_digits(above) && is_digits(below)).then(|| Shown::Fraction(text.into()))
}

fn seconds(text: &str) -> Option<u32> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let add = |sum: u32, part: &str| Some(sum * 60 + u32::from(part.parse::<u8>().ok()?));
    [hours, minutes, seconds].into_iter().try_fold(0, add)
}
