//! What spreadsheets and editors do to a reference when they save it.
//!
//! They cannot be undone, so nothing here shows that a line is paid. It only finds the references
//! that may be one and the same, for a person to settle.

use std::collections::HashMap;

use jiff::civil::{Date, date};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// The significant digits that a spreadsheet keeps of a number.
const KEPT_DIGITS: u32 = 15;
/// The day from which a spreadsheet counts its dates.
const DAY_ZERO: Date = date(1899, 12, 30);
/// English, German, French, Spanish, Italian, Portuguese and Dutch, without accents. A name's
/// first three letters or more stand for it.
const MONTHS: [&str; 12] = [
    "january janvier enero gennaio janeiro januari",
    "february fevrier febrero febbraio fevereiro februari",
    "march marzo mrz mars marco maart mrt",
    "aprile avril abril",
    "mayo maio maggio mei",
    "june juin junio giugno junho",
    "july juillet julio luglio julho",
    "augustus aout agosto",
    "september septembre septiembre settembre setembro",
    "october oktober octobre octubre ottobre outubro",
    "november novembre noviembre novembro",
    "december dezember decembre diciembre dicembre dezembro",
];

/// How alike two spellings are, from the closest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Likeness {
    /// They have one value, as `000417` and `417` do.
    Same,
    /// One is what is left of the other, and of many more, as `2.02701E+15` is.
    Remnant,
}

/// References, each with an item by which it is found.
pub(super) struct Spellings<T>(HashMap<(Value, Likeness), Vec<(T, Layout)>>);

/// One way to read a spelling.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Value {
    Words(String),
    /// The bits of a float.
    Number(u64),
    /// Likewise, of a number that was rounded to be shown with an exponent.
    Rounded(u64),
    Date(Date),
    MonthAndDay(i8, i8),
    /// The ASCII letters and digits of text whose other characters are garbled.
    Garbled(String),
    /// As `#NAME?` is, of text that was taken for a formula.
    Error,
}

/// How a date is written. Two in one layout are never one date, as `1/2/27` and `2/1/27` are not.
type Layout = Option<String>;

type Readings = Vec<(Value, Likeness, Layout)>;

impl<T: Copy> Spellings<T> {
    pub(super) fn new<'a>(items: impl IntoIterator<Item = (&'a str, T)>) -> Self {
        let mut index = HashMap::<_, Vec<_>>::new();
        for (text, item) in items {
            for (value, likeness, layout) in readings(text) {
                index.entry((value, likeness)).or_default().push((item, layout));
            }
        }
        Self(index)
    }

    /// The items that `text` may have been before it was saved, or may have become. One item can
    /// come several times.
    pub(super) fn alike(&self, text: &str) -> Vec<(T, Likeness)> {
        let mut found = Vec::new();
        for (value, own, layout) in readings(text) {
            // Two references that would leave the same remnant are still two references.
            let others = [Likeness::Same, Likeness::Remnant].into_iter();
            for other in others.filter(|&other| own.min(other) == Likeness::Same) {
                let items = self.0.get(&(value.clone(), other)).into_iter().flatten();
                let items = items.filter(|(_, theirs)| layout.is_none() || *theirs != layout);
                found.extend(items.map(|&(item, _)| (item, own.max(other))));
            }
        }
        found
    }
}

fn readings(text: &str) -> Readings {
    let mut found = Readings::new();
    // This is an id in hexadecimal, which comes to harm only if it is taken for a number.
    if text.len() > 16 {
        read_number(text, &mut found);
        found.iter_mut().for_each(|(_, likeness, _)| *likeness = Likeness::Remnant);
        return found;
    }
    let is_unseen = |it| matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    let plain = text.nfkd().filter(|&it| !is_combining_mark(it) && !is_unseen(it));
    let plain = String::from_iter(plain.flat_map(char::to_lowercase));
    let plain = plain.trim_matches(|it: char| it.is_whitespace() || "\"'=“”‘’".contains(it));
    let plain = plain.strip_suffix(" am").filter(|it| it.contains(':')).unwrap_or(plain);
    let words = plain.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    let words = Vec::from_iter(words);

    found.push((Value::Words(join(&words).unwrap_or(plain.into())), Likeness::Same, None));
    read_number(plain, &mut found);
    read_date(plain, &words, &mut found);
    read_damage(text.trim(), &mut found);
    found
}

/// Times and dates gain and lose zeros, as in `9:30` and `09:30:00`.
fn join(words: &[&str]) -> Option<String> {
    words.first()?;
    if !words.iter().all(|it| is_digits(it)) {
        return Some(words.join(" "));
    }
    let numbers = Vec::from_iter(words.iter().map(|it| it.trim_start_matches('0')));
    Some(numbers.join(" ").trim_end().into())
}

fn read_number(text: &str, found: &mut Readings) {
    let mut add = |value, likeness| found.push((value, likeness, None));
    let bits = |number: u128| (number as f64).to_bits();
    let groups = Vec::from_iter(text.split([',', '.', ' ', '\'']));
    let is_grouped = groups[1..].iter().all(|it| it.len() == 3);
    if is_grouped && let Ok(number) = groups.concat().parse::<u128>() {
        let digits = number.checked_ilog10().unwrap_or(0) + 1;
        let unit = |kept| 10u128.pow(digits.saturating_sub(kept));
        let round = |kept| (number + unit(kept) / 2) / unit(kept) * unit(kept);
        let lost = number % unit(KEPT_DIGITS);
        if lost == 0 {
            add(Value::Number(bits(number)), Likeness::Same);
        } else {
            add(Value::Number(bits(number - lost)), Likeness::Remnant);
            add(Value::Number(bits(round(KEPT_DIGITS))), Likeness::Remnant);
        }
        // A number gets an exponent only where that is shorter.
        for kept in 1..=digits.saturating_sub(5).min(KEPT_DIGITS) {
            add(Value::Rounded(bits(round(kept))), Likeness::Remnant);
        }
    }
    if !is_digits(text)
        && let Ok(number) = text.replace(',', ".").parse::<f64>()
        && number.is_normal()
    {
        // Ids such as `1e2` and `10e1` differ, though a spreadsheet writes both as `1.00E+02`.
        let is_id = text.contains(['e', 'E']) && !text.contains("e+");
        add(
            Value::Number(number.to_bits()),
            if is_id { Likeness::Remnant } else { Likeness::Same },
        );
        if is_id && let Ok(shown) = format!("{number:.2e}").parse::<f64>() {
            add(Value::Rounded(shown.to_bits()), Likeness::Remnant);
        } else if text.contains("e+") {
            add(Value::Rounded(number.to_bits()), Likeness::Same);
        }
    }
}

fn read_date(text: &str, words: &[&str], found: &mut Readings) {
    // Where the year, the month and the day can be. A time of day may follow all three.
    let orders: &[(Option<usize>, usize, Option<usize>)] = match words.len() {
        2 => &[(Some(0), 1, None), (Some(1), 0, None), (None, 0, Some(1)), (None, 1, Some(0))],
        count if count == 3 || (count > 3 && text.contains(':')) => {
            &[(Some(0), 1, Some(2)), (Some(2), 1, Some(0)), (Some(2), 0, Some(1))]
        }
        // A spreadsheet takes `MAR1` for a date too.
        1 => {
            let is_digit = |it: char| it.is_ascii_digit();
            let Some(at) = text.find(|it| is_digit(it) != text.starts_with(is_digit)) else {
                return;
            };
            return read_date(text, &[&text[..at], &text[at..]], found);
        }
        _ => return,
    };
    for &(year, month, day) in orders {
        let read = || {
            let year = year.map_or(Some(2000), |it| read_year(words[it]))?;
            let day = day.map_or(Some(1), |it| words[it].parse().ok())?;
            Date::new(year, read_month(words[month])?, day).ok()
        };
        let Some(date) = read() else { continue };
        let mut add = |value, likeness| found.push((value, likeness, Some(layout(text, words))));
        let month_and_day = Value::MonthAndDay(date.month(), date.day());
        if year.is_some() {
            let serial = f64::from((date - DAY_ZERO).get_days());
            add(Value::Date(date), Likeness::Same);
            add(Value::Number(serial.to_bits()), Likeness::Remnant);
            add(month_and_day, Likeness::Remnant);
        } else {
            add(month_and_day, Likeness::Same);
        }
    }
}

fn read_year(word: &str) -> Option<i16> {
    match (word.len(), word.parse().ok()?) {
        (2, year) => Some(2000 + year),
        (4, year @ 1900..) => Some(year),
        _ => None,
    }
}

fn read_month(word: &str) -> Option<i8> {
    let is_it = |names: &str| word.len() >= 3 && names.split(' ').any(|it| it.starts_with(word));
    let named = || Some((1..).zip(MONTHS).find(|(_, names)| is_it(names))?.0);
    word.parse().ok().or_else(named)
}

fn layout(text: &str, words: &[&str]) -> String {
    let kinds = words.iter().map(|word| match word.len() {
        _ if !is_digits(word) => 'm',
        4 => 'y',
        _ => 'n',
    });
    kinds.chain(text.chars().filter(|it| !it.is_alphanumeric())).collect()
}

fn read_damage(text: &str, found: &mut Readings) {
    if (text.starts_with('#') && text.ends_with(['?', '!', '#'])) || text.starts_with("Err:") {
        found.push((Value::Error, Likeness::Same, None));
    } else if text.starts_with(['=', '+', '-', '@']) {
        found.push((Value::Error, Likeness::Remnant, None));
    }
    // UTF-8 that is read as Windows-1252 has an accented letter and then a sign, as in `Ã¤`.
    let is_misread = |(first, second): (char, char)| {
        matches!(first, 'Â'..='ô') && !second.is_ascii() && !matches!(second, 'À'..='ÿ')
    };
    let is_garbled = text.contains(['?', char::REPLACEMENT_CHARACTER])
        || text.chars().zip(text.chars().skip(1)).any(is_misread);
    if is_garbled || !text.is_ascii() {
        let rest = Value::Garbled(text.chars().filter(char::is_ascii_alphanumeric).collect());
        found.push((rest, if is_garbled { Likeness::Same } else { Likeness::Remnant }, None));
    }
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}

#[cfg(test)]
mod tests;
