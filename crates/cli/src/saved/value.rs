//! The parts of numbers and other values, as spreadsheets write them.

use std::{collections::HashSet, sync::LazyLock};

/// The significant digits that a spreadsheet keeps of a number.
pub(crate) const KEPT_DIGITS: u32 = 15;
/// The commonest words for true and false. It cannot grow, since imports have chosen tills by it.
pub(super) const TRUTHS: &str =
    "true false wahr falsch vrai faux verdadero vero verdadeiro falso waar onwaar";

/// The codes and symbols of currencies. Those of more than one letter are in lower case too.
static CURRENCIES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let lines = include_str!("currencies.txt").lines().filter(|it| !it.starts_with('#'));
    let cases =
        |word: &str| [word.into(), if word.len() > 1 { word.to_lowercase() } else { word.into() }];
    lines.flat_map(|line| line.split(' ')).flat_map(cases).collect()
});

pub(super) fn is_currency(word: &str) -> bool {
    CURRENCIES.contains(word) || (word.len() > 1 && CURRENCIES.contains(&word.to_lowercase()))
}

pub(super) fn is_currency_sign(sign: char) -> bool {
    matches!(sign, '$' | '¢'..='¥' | '֏' | '؋' | '৳' | '฿' | '៛' | '\u{20a0}'..='\u{20cf}' | '﷼' | '￥')
}

pub(super) fn is_error(plain: &str) -> bool {
    (plain.starts_with('#') && !plain.ends_with(char::is_numeric)) || plain.starts_with("err:")
}

pub(super) fn is_truth(plain: &str) -> bool {
    TRUTHS.split(' ').any(|it| it == plain)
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

pub(super) fn is_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}
