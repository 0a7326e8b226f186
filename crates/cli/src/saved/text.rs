//! What editors and code pages leave of a text that is no [value](super::may_be_value).

use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::value::is_computed;

/// What stands for a character that a code page lacks.
const LOST: [char; 2] = ['?', char::REPLACEMENT_CHARACTER];

/// Something that survives a change, and the form in which a text has it. Two texts may be one if
/// they have the same [`Kept`] in different forms.
pub(crate) type Trace = (Kept, String);

/// See [`Trace`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kept {
    /// Nothing at all, since a formula can give any text.
    Nothing,
    /// What comes before a character that separates columns.
    Start(String),
    /// Its ASCII, which every code page keeps.
    Ascii(String),
    /// Which of its bytes are equal, since a wrong code page makes a character of each.
    Bytes(Vec<u32>),
}

/// The words of `text`, without their case and accents, or what stands between them.
pub(crate) fn plain_words(text: &str) -> String {
    let is_unseen = |it| matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    let plain = text.nfkd().filter(|&it| !is_combining_mark(it) && !is_unseen(it));
    let plain = String::from_iter(plain.flat_map(char::to_lowercase));
    let words = plain.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    let words = Vec::from_iter(words);
    if words.is_empty() { plain.trim().into() } else { words.join(" ") }
}

/// The traces that are too faint to go by alone.
pub(crate) fn traces(text: &str) -> Vec<Trace> {
    let form = if is_computed(text.trim()) { "computed" } else { "" };
    let mut traces = vec![(Kept::Nothing, form.into())];
    let start = text.split([',', ';', '\t']).next().unwrap_or_default();
    let form = if start == text { "whole" } else { "longer" };
    traces.push((Kept::Start(start.trim().into()), form.into()));
    trace_encoding(text, &mut traces);
    traces
}

/// What is kept of `text` when it is read in a wrong code page.
pub(crate) fn before_garbling(text: &str) -> Option<Kept> {
    (!text.is_ascii()).then(|| pattern(text.bytes().map(u32::from).collect()))
}

/// The same, of a text that this can have made.
pub(crate) fn after_garbling(text: &str) -> Option<Kept> {
    // Each such character has become two or more. Whole words of another script can look like that.
    let has_anchor = text.contains(|it: char| it.is_ascii_alphabetic());
    (!text.is_ascii() && has_anchor).then(|| pattern(text.chars().map(u32::from).collect()))
}

/// What is kept of `text` when it is saved in a code page that lacks its letters.
pub(crate) fn before_loss(text: &str) -> Option<Kept> {
    (!text.is_ascii() && !text.contains(LOST)).then(|| ascii(text))
}

/// The same, of a text that this can have made.
pub(crate) fn after_loss(text: &str) -> Option<Kept> {
    text.contains(LOST).then(|| ascii(text))
}

fn ascii(text: &str) -> Kept {
    Kept::Ascii(text.replace(|it: char| !it.is_ascii() || it == '?', ""))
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
pub(super) fn runs(mut text: &str) -> Vec<&str> {
    let mut runs = Vec::new();
    while !text.is_empty() {
        let end = text.char_indices().find(|&(at, _)| class(&text[at..]) != class(text));
        let (run, rest) = text.split_at(end.map_or(text.len(), |(at, _)| at));
        runs.push(run);
        text = rest;
    }
    runs
}
