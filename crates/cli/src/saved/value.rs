//! Spellings that are known to mean the same, as `000417` and `417` do.
//!
//! This need not know every spelling. It only lets a line be recognised after its other cells were
//! edited too. With those unchanged, [`form`](super::form) decides.

use jiff::civil::{Date, date};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::months::WordedDate;

/// The significant digits that a spreadsheet keeps of a number.
pub(crate) const KEPT_DIGITS: u32 = 15;
/// The day from which a spreadsheet counts its dates.
pub(super) const DAY_ZERO: Date = date(1899, 12, 30);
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

/// One way to read a spelling.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Value {
    Words(String),
    /// The bits of a float.
    Number(u64),
    Date(Date),
    MonthAndDay(i8, i8),
    /// A month, and its day or year or both, sorted and with no century.
    ShortDate(i8, Vec<i16>),
}

/// The ways to read `text`, each with the form in which it is written. Two texts mean the same if
/// they have one value in different forms. So `1/2/27` and `2/1/27` do not.
pub(crate) fn values(text: &str) -> Vec<(Value, String)> {
    // This is an id in hexadecimal, which is compared byte for byte.
    if text.len() > 16 {
        return Vec::new();
    }
    let is_unseen = |it| matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    let plain = text.nfkd().filter(|&it| !is_combining_mark(it) && !is_unseen(it));
    let plain = String::from_iter(plain.flat_map(char::to_lowercase));
    let plain = plain.trim_matches(|it: char| it.is_whitespace() || "\"'=“”‘’".contains(it));
    let plain = plain.strip_suffix(" am").filter(|it| it.contains(':')).unwrap_or(plain);

    let mut found = vec![(Value::Words(join(&words(plain)).unwrap_or(plain.into())), text.into())];
    // Ids such as `1e2` and `10e1` differ, and so do long numbers that one float stands for.
    let is_id = (plain.contains('e') && !plain.contains("e+"))
        || plain.parse().is_ok_and(|it| rounded(it).next().is_some());
    for (number, _) in as_numbers(plain).filter(|_| !is_id) {
        found.push((Value::Number(number.to_bits()), text.into()));
    }
    found.extend(dates(plain).into_iter().map(|it| (it, layout(plain))));
    found.extend(shortened(plain).into_iter().map(|it| (it, "digits".into())));
    found.extend(short_dates(text).into_iter().map(|it| (it, "worded".into())));
    found
}

/// What is left of a date in digits once it is shown as `sty-11` or `14-maalis-85`.
fn shortened(plain: &str) -> Vec<Value> {
    let has_day = words(plain).len() > 2;
    let dates = dates(plain).into_iter().filter(|_| !plain.contains(char::is_alphabetic));
    Vec::from_iter(dates.filter_map(|value| match value {
        Value::Date(it) => {
            let day = has_day.then_some(it.day().into());
            Some(short_date(it.month(), day.into_iter().chain([it.year() % 100])))
        }
        Value::MonthAndDay(month, day) => Some(short_date(month, [day.into()])),
        _ => None,
    }))
}

/// The ways to read a text that is shown so.
fn short_dates(text: &str) -> Vec<Value> {
    let is_short = |it: &WordedDate| it.is_separated && it.numbers.iter().all(|it| it.len() <= 2);
    let Some(date) = WordedDate::read(text).filter(is_short) else { return Vec::new() };
    let numbers = || date.numbers.iter().flat_map(|it| it.parse());
    date.months().iter().map(|&month| short_date(month, numbers())).collect()
}

fn short_date(month: i8, numbers: impl IntoIterator<Item = i16>) -> Value {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    Value::ShortDate(month, numbers)
}

/// Whether both texts are dates and no numbers, and no reading makes them the same month, or the same day if both
/// have one. A spreadsheet can change a date's century, but not those.
pub(crate) fn are_other_dates(one: &str, other: &str) -> bool {
    let has_days = [one, other].iter().all(|it| words(it).len() == 3);
    let [one, other] = [one, other].map(|text| {
        let is_date = text.chars().all(|it| it.is_alphanumeric() || "-/. ".contains(it))
            && !(text.contains(' ') && text.contains('/'))
            && as_numbers(text).next().is_none();
        let readings = dates(&text.to_lowercase()).into_iter().filter(|_| is_date);
        Vec::from_iter(readings.filter_map(|value| match value {
            Value::Date(it) if has_days => Some((it.year() % 100, it.month(), it.day())),
            Value::Date(it) => Some((0, it.month(), 0)),
            Value::MonthAndDay(month, _) => Some((0, month, 0)),
            _ => None,
        }))
    });
    !one.is_empty() && !other.is_empty() && !one.iter().any(|it| other.contains(it))
}

/// What a spreadsheet can make of a number with more digits than it keeps. Some cut the last digits
/// off, and others round to the nearest.
pub(crate) fn rounded(number: u128) -> impl Iterator<Item = u128> {
    let digits = number.checked_ilog10().unwrap_or(0) + 1;
    let unit = 10u128.pow(digits.saturating_sub(KEPT_DIGITS));
    let lost = number % unit;
    let up = (number - lost).checked_add(unit).filter(|_| lost >= unit / 2);
    [number - lost].into_iter().chain(up).filter(move |_| lost > 0)
}

/// The values of a number with any sign, groups, decimals and exponent, each with its count of
/// decimals. There are two if its last mark can begin a group or the decimals, as in `12,500`.
pub(super) fn as_numbers(text: &str) -> impl Iterator<Item = (f64, usize)> {
    let last = text.rfind([',', '.']).map(|at| (&text[..at], &text[at..=at], &text[at + 1..]));
    let decimal = last.filter(|(whole, mark, _)| !whole.contains(mark));
    let decimal = decimal.and_then(|(whole, _, decimals)| number(whole, decimals));
    decimal.into_iter().chain(number(text, ""))
}

fn number(whole: &str, decimals: &str) -> Option<(f64, usize)> {
    let groups = Vec::from_iter(whole.split([',', '.', ' ', '\'']));
    let point = if decimals.is_empty() { "" } else { "." };
    let number: f64 = [&groups.concat(), point, decimals].concat().parse().ok()?;
    let is_grouped = groups[1..].iter().all(|it| it.len() == 3);
    (is_grouped && number.is_finite()).then_some((number, decimals.len()))
}

/// The numbers by which a spreadsheet knows the dates that `text` can be.
pub(super) fn serials(text: &str) -> impl Iterator<Item = f64> {
    dates(text).into_iter().filter_map(|value| match value {
        Value::Date(date) => Some(f64::from((date - DAY_ZERO).get_days())),
        _ => None,
    })
}

pub(super) fn is_month(word: &str) -> bool {
    read_month(word).is_some()
}

pub(super) fn words(text: &str) -> Vec<&str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).collect()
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

pub(super) fn dates(text: &str) -> Vec<Value> {
    let mut words = words(text);
    // A spreadsheet takes `MAR1` for a date too.
    let is_digit = |it: char| it.is_ascii_digit();
    if let [word] = words[..]
        && let Some(at) = word.find(|it| is_digit(it) != word.starts_with(is_digit))
    {
        words = vec![&word[..at], &word[at..]];
    }
    // Where the year, the month and the day can be. A time of day may follow all three.
    let orders: &[(Option<usize>, usize, Option<usize>)] = match words.len() {
        2 => &[(Some(0), 1, None), (Some(1), 0, None), (None, 0, Some(1)), (None, 1, Some(0))],
        count if count == 3 || (count > 3 && text.contains(':')) => {
            &[(Some(0), 1, Some(2)), (Some(2), 1, Some(0)), (Some(2), 0, Some(1))]
        }
        _ => &[],
    };
    let read = |&(year, month, day): &(Option<usize>, usize, Option<usize>)| {
        let full_year = year.map_or(Some(2000), |it| read_year(words[it]))?;
        let day = day.map_or(Some(1), |it| words[it].parse().ok())?;
        let date = Date::new(full_year, read_month(words[month])?, day).ok()?;
        Some(year.map_or(Value::MonthAndDay(date.month(), day), |_| Value::Date(date)))
    };
    orders.iter().filter_map(read).collect()
}

fn read_year(word: &str) -> Option<i16> {
    match (word.len(), word.parse().ok()?) {
        (..4, year) => Some(2000 + year % 100),
        (4, year @ 1900..) => Some(year),
        _ => None,
    }
}

fn read_month(word: &str) -> Option<i8> {
    let is_it = |names: &str| word.len() >= 3 && names.split(' ').any(|it| it.starts_with(word));
    let named = || Some((1..).zip(MONTHS).find(|(_, names)| is_it(names))?.0);
    word.parse().ok().or_else(named)
}

fn layout(text: &str) -> String {
    let kinds = words(text).into_iter().map(|word| match word.len() {
        _ if !is_digits(word) => 'm',
        4 => 'y',
        3 => 'c',
        _ => 'n',
    });
    kinds.chain(text.chars().filter(|it| !it.is_alphanumeric())).collect()
}

pub(super) fn is_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}
