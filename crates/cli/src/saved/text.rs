//! Cutting a text into its words, its numbers and what stands between them.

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
