//! Which texts a spreadsheet cannot have turned into each other.
//!
//! Nobody can list what spreadsheets write, so this lists what they keep. They leave text alone,
//! apart from its encoding. They write a number, date, time or formula in any form at all, but within
//! one form they keep its numbers. Two texts that neither fact tells apart may be one.

use super::value::{self, KEPT_DIGITS, is_digits, rounded};

/// What spreadsheets write for true and false. No form tells these from other words.
pub(super) const TRUTHS: &str =
    "true false wahr falsch vrai faux verdadero vero verdadeiro falso waar onwaar";

/// Something that survives a respelling, and the form in which a text has it. Two texts may be one if
/// they have the same [`Kept`] in different forms.
pub(crate) type Trace = (Kept, String);

/// See [`Trace`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kept {
    /// Nothing at all, since a formula can give any text.
    Anything,
    /// Nothing need survive but that it is no text.
    Nothing,
    /// The last two digits of one of its numbers, as of `4711-01` in `Jan-11`.
    Part(String),
    /// Those of all its numbers, in their order.
    Parts(Vec<String>),
    /// Its value as a number, to the digits that a spreadsheet keeps.
    Number(String),
    /// That it can be shown with an exponent.
    Exponent,
    /// What comes before a character that separates columns.
    Start(String),
    /// Its ASCII letters and digits, which every code page keeps.
    Ascii(String),
    /// Which of its bytes are equal, since a wrong code page makes a character of each.
    Bytes(Vec<u32>),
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

pub(crate) fn traces(text: &str) -> Vec<Trace> {
    // This is an id in hexadecimal, which comes to harm only if it is taken for a number.
    if text.len() > 16 {
        let form =
            if text.trim_matches('0').len() <= KEPT_DIGITS as usize { "round id" } else { "id" };
        let kept = text.parse().map(|number| [(number_of(number), form), (Kept::Exponent, "id")]);
        let cut = text.parse().into_iter().flat_map(rounded).map(|it| (number_of(it as f64), form));
        return kept.into_iter().flatten().chain(cut).map(|(it, form)| (it, form.into())).collect();
    }
    let form = if text.trim().starts_with('=') { "formula" } else { "" };
    let mut traces = vec![(Kept::Anything, form.into())];
    let start = text.split([',', ';', '\t']).next().unwrap_or_default();
    let form = if start == text { "whole" } else { "longer" };
    traces.push((Kept::Start(start.trim().into()), form.into()));
    trace_encoding(text, &mut traces);

    let plain = text.trim().trim_start_matches('\'').to_lowercase();
    let kind = kind(&plain);
    if kind == Kind::Text {
        return traces;
    }
    let parts = Vec::from_iter(
        numbers(&plain).map(|it| format!("{:0>2}", &it[it.len().saturating_sub(2)..])),
    );
    let form = form_of(&plain);
    traces.extend(parts.iter().map(|part| (Kept::Part(part.clone()), form.clone())));
    if kind == Kind::Value {
        traces.push((Kept::Nothing, form));
    }
    if (parts.len() > 1 && !is_code(&plain)) || has_month(&plain) {
        let years = numbers(&plain).map(|it| if it.len() == 4 { 'y' } else { 'n' });
        traces.push((Kept::Parts(parts), years.collect()));
    }
    trace_number(&plain, &mut traces);
    traces
}

/// What is kept of a text that a plain save changes: a number with needless zeros or signs, or one that
/// a wrong code page garbles.
pub(crate) fn before_saving(text: &str) -> Option<Kept> {
    if !text.is_ascii() {
        return Some(pattern(text.bytes().map(u32::from).collect()));
    }
    let (number, is_shortest) = decimal(text)?;
    (!is_shortest).then(|| number_of(number))
}

/// The same of the text that such a save can have made.
pub(crate) fn after_saving(text: &str) -> Option<Kept> {
    if !text.is_ascii() {
        // Each such character has become two or more. Whole words of another script can look like that.
        let has_anchor = text.contains(|it: char| it.is_ascii_alphabetic());
        return has_anchor.then(|| pattern(text.chars().map(u32::from).collect()));
    }
    let (number, is_shortest) = decimal(text)?;
    is_shortest.then(|| number_of(number))
}

/// A decimal that a spreadsheet keeps whole, and whether it would write it just so.
fn decimal(text: &str) -> Option<(f64, bool)> {
    let text = text.replace(',', ".");
    let digits = text.trim_start_matches(['+', '0']).bytes().filter(u8::is_ascii_digit).count();
    if text.contains(char::is_alphabetic) || digits > KEPT_DIGITS as usize {
        return None;
    }
    let number: f64 = text.parse().ok()?;
    Some((number, number.to_string() == text))
}

/// Whether a customer's name can be what a spreadsheet made of another, or be turned into another,
/// in ways that are too many to look up.
pub(crate) fn may_be_respelled_name(name: &str) -> bool {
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

fn kind(plain: &str) -> Kind {
    let is_error =
        (plain.starts_with('#') && !plain.ends_with(char::is_numeric)) || plain.starts_with("err:");
    if is_error || plain.starts_with(['=', '+', '-', '@']) || is_truth(plain) {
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

/// The text with `9` for each number and `a` for each word. All codes of letters and digits have one
/// form, since random ones differ in theirs.
fn form_of(plain: &str) -> String {
    if is_truth(plain) {
        return plain.into();
    }
    if is_code(plain) {
        return "9".into();
    }
    let sign = |run| match class(run) {
        Class::Digit if run.is_ascii() => "9",
        Class::Digit => "٩",
        Class::Letter => "a",
        Class::Other => run,
    };
    // Only some months are cut short with a full stop, as in `janv.` and `mars`.
    String::from_iter(runs(plain).into_iter().map(sign)).replace("a.", "a")
}

fn trace_number(plain: &str, traces: &mut Vec<Trace>) {
    if plain.contains("e+") {
        traces.push((Kept::Exponent, "shown".into()));
    }
    let mut add = |number, form: &str| traces.push((number_of(number), form.into()));
    value::serials(plain).for_each(|serial| add(serial, "date"));
    // The seconds of a time gain and lose decimals too.
    let last = plain.rsplit(':').next().unwrap_or(plain);
    let shorter = Vec::from_iter(plain.parse().into_iter().flat_map(rounded));
    shorter.iter().for_each(|&it| add(it as f64, "longer"));
    mixed_fraction(plain).into_iter().for_each(|it| add(it, plain));
    for (number, decimals) in value::as_numbers(last.trim_matches(|it: char| !it.is_ascii_digit()))
    {
        if plain.contains('e') && plain.parse::<f64>().is_ok() {
            add(number, "exponent");
        } else if shorter.is_empty() {
            add(number, &decimals.to_string());
        }
        // A narrow column shows fewer decimals, and so does a percentage.
        let fewer =
            (1..decimals).filter(|&kept| decimals > 4 || (kept == 2 && plain.contains('%')));
        let fewer = fewer.map(|kept| 10f64.powi(kept as i32));
        fewer.for_each(|scale| add((number * scale).round() / scale, "longer"));
    }
}

/// The value of a text such as `1 2/4`, which a spreadsheet reduces.
fn mixed_fraction(plain: &str) -> Option<f64> {
    let (whole, fraction) = plain.split_once(' ')?;
    let (above, below) = fraction.split_once('/')?;
    let [whole, above, below] = [whole, above, below].map(|it| it.trim().parse::<f64>().ok());
    Some(whole? + above? / below?)
}

fn trace_encoding(text: &str, traces: &mut Vec<Trace>) {
    if text.is_ascii() && !text.contains('?') {
        return;
    }
    // A whole word of another script may be any other such word.
    let is_foreign =
        |run: &str| class(run) == Class::Letter && !run.contains(|it: char| it.is_ascii());
    let form = runs(text).into_iter().map(|run| if is_foreign(run) { "ä" } else { run });
    traces.push((
        Kept::Ascii(text.replace(|it: char| !it.is_ascii_alphanumeric(), "")),
        form.collect(),
    ));
    traces.push((pattern(text.bytes().map(u32::from).collect()), "bytes".into()));
    traces.push((pattern(text.chars().map(u32::from).collect()), "characters".into()));
}

/// Keeps ASCII, and numbers every other unit by where it first comes.
fn pattern(units: Vec<u32>) -> Kept {
    let first = |unit| units.iter().take_while(|&it| it != unit).count() as u32;
    Kept::Bytes(units.iter().map(|it| if *it < 128 { *it } else { 128 + first(it) }).collect())
}

fn number_of(number: f64) -> Kept {
    Kept::Number(format!("{number:.*e}", KEPT_DIGITS as usize - 1))
}

fn numbers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty())
}

fn is_code(plain: &str) -> bool {
    plain.bytes().all(|it| it.is_ascii_alphanumeric())
}

fn has_month(plain: &str) -> bool {
    plain.split(|it: char| !it.is_alphabetic()).any(value::is_month)
}

fn is_truth(plain: &str) -> bool {
    TRUTHS.split(' ').any(|it| it == plain)
}

#[derive(PartialEq, Eq)]
enum Class {
    Digit,
    Letter,
    Other,
}

/// The class of the first character.
fn class(text: &str) -> Class {
    match text.chars().next() {
        Some(it) if it.is_alphabetic() => Class::Letter,
        Some(it) if it.is_numeric() => Class::Digit,
        _ => Class::Other,
    }
}

/// Cuts `text` wherever the class of its characters changes.
fn runs(mut text: &str) -> Vec<&str> {
    let mut runs = Vec::new();
    while !text.is_empty() {
        let end = text.char_indices().find(|&(at, _)| class(&text[at..]) != class(text));
        let (run, rest) = text.split_at(end.map_or(text.len(), |(at, _)| at));
        runs.push(run);
        text = rest;
    }
    runs
}
