//! Which texts a spreadsheet can take for a value.
//!
//! It keeps other text as it is. It can save a number, a date, a time or a formula in any form at all, so
//! nothing here guesses which.

use std::{collections::HashSet, sync::LazyLock};

use super::months::{is_month_anywhere, is_weekday};

/// The significant digits that a spreadsheet keeps of a number.
pub(crate) const KEPT_DIGITS: u32 = 15;
/// The commonest words for true and false. It cannot grow, since imports have chosen tills by it.
pub(super) const TRUTHS: &str =
    "true false wahr falsch vrai faux verdadero vero verdadeiro falso waar onwaar";
/// Forms that LibreOffice's locales lack: other programs' words, and capitals that drop or add a mark.
const MORE_TRUTHS: &str = "cert шын хибність ΛΑΘΟΣ ΣΩΣΤΟ";
/// The words, other than a month, that dates and times have.
const FILLERS: [&str; 6] = ["am", "pm", "de", "del", "of", "uhr"];

/// What spreadsheets write for true and false, in capitals. No form tells these from other words.
static ALL_TRUTHS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let words = include_str!("truths.txt").lines().filter(|it| !it.starts_with('#'));
    words.chain(MORE_TRUTHS.split(' ')).map(str::to_uppercase).collect()
});

/// The codes and symbols of currencies. Those of more than one letter are in lower case too.
static CURRENCIES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let lines = include_str!("currencies.txt").lines().filter(|it| !it.starts_with('#'));
    let cases =
        |word: &str| [word.into(), if word.len() > 1 { word.to_lowercase() } else { word.into() }];
    lines.flat_map(|line| line.split(' ')).flat_map(cases).collect()
});

/// Whether a spreadsheet, in any language, can take `text` for a value or a formula.
pub(crate) fn may_be_value(text: &str) -> bool {
    if text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit()) {
        return text.parse().is_ok_and(f64::is_finite);
    }
    let text = text.trim().trim_start_matches('\'');
    let plain = text.to_lowercase();
    if is_computed(&plain) || is_error(&plain) || plain.starts_with(['+', '-', '@']) {
        return true;
    }
    // Hyphens make a value only as a date, and no month has three digits.
    let is_code = text.contains('-') && text.split('-').all(|it| it.len() > 2 && is_digits(it));
    let numbers = text.split(|it: char| !it.is_numeric()).filter(|it| !it.is_empty()).count();
    if numbers == 0 || is_code {
        return false;
    }
    let is_month = |word: &str| is_month_anywhere(&word.to_lowercase());
    match words_of(text)[..] {
        [] => true,
        [word] if is_month(word) || is_unit_of(text, word) => true,
        [word] if is_half_of_day(text, word) => true,
        // A date can begin with its day of the week.
        [word] => numbers > 1 && text.starts_with(word) && is_weekday(&word.to_lowercase()),
        [_, word] => is_month(word) && numbers > 1 && text.contains(' ') && !text.contains('/'),
        _ => false,
    }
}

/// Whether a spreadsheet can save `text` as other words, which are no value then.
pub(super) fn is_computed(text: &str) -> bool {
    let is_reference = text.strip_prefix('+').is_some_and(|it| it.starts_with(char::is_alphabetic));
    text.starts_with('=') || is_reference || ALL_TRUTHS.contains(&text.to_uppercase())
}

/// The words of `text`, less those that any number, date or time can have.
fn words_of(text: &str) -> Vec<&str> {
    let is_letter = |it: char| {
        !(it.is_numeric()
            || it.is_whitespace()
            || it.is_ascii_punctuation()
            || is_currency_sign(it))
    };
    let (mut words, mut rest) = (Vec::new(), text);
    while let Some(start) = rest.find(is_letter) {
        let (before, tail) = rest.split_at(start);
        let (word, after) = tail.split_at(tail.find(|it| !is_letter(it)).unwrap_or(tail.len()));
        // Exponents and times have these, and so do dates in Chinese, Japanese, Korean and Russian.
        let is_mark = word.chars().count() == 1
            && (!word.is_ascii() || "eEtTzZ".contains(word) && before.ends_with(char::is_numeric));
        if !is_mark && !FILLERS.iter().any(|it| it.eq_ignore_ascii_case(word)) {
            words.push(word);
        }
        rest = after;
    }
    words
}

/// Whether `word` can stand for a.m. or p.m. after the time that `text` is, as in `9 a` and `9:30p`.
fn is_half_of_day(text: &str, word: &str) -> bool {
    matches!(word, "a" | "A" | "p" | "P")
        && text.strip_suffix(word).is_some_and(|time| time.ends_with(' ') || time.contains(':'))
}

/// Whether `word` can be the currency of an amount that `text` is, as in `5 kr` and `R$ 5`.
fn is_unit_of(text: &str, word: &str) -> bool {
    let bare = text.trim_matches(|it: char| !it.is_alphanumeric());
    let is_outside = bare.starts_with(word) || bare.ends_with(word);
    let has_sign = text.contains(is_currency_sign) && word.len() <= 3;
    // The sol is `S/`, and the balboa `B/.`.
    let number = text.strip_prefix("S/").or(text.strip_prefix("B/")).unwrap_or(text);
    is_outside && !number.contains('/') && (has_sign || is_currency(word))
}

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
