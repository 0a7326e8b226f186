//! Dates that name their month, in any language.

use std::{collections::HashMap, sync::LazyLock};

/// The months that each word can be. `listopad` is October in Croatian, and November in Polish.
static MONTHS: LazyLock<HashMap<&str, Vec<i8>>> = LazyLock::new(|| {
    let mut months = HashMap::<_, Vec<_>>::new();
    let lines = include_str!("months.txt").lines().filter(|it| !it.starts_with('#'));
    for (month, line) in (1..).zip(lines) {
        line.split(' ').for_each(|word| months.entry(word).or_default().push(month));
    }
    months
});

/// A text that is a date if its one word is a month, such as `05.lut` or `cust-27`.
pub(super) struct WordedDate<'a> {
    word: String,
    /// Its day, its year or both.
    pub(super) numbers: Vec<&'a str>,
    /// Whether something stands between its parts, as in every date that a spreadsheet writes.
    pub(super) is_separated: bool,
}

impl<'a> WordedDate<'a> {
    pub(super) fn read(text: &'a str) -> Option<Self> {
        let is_separator = |it| "-./ ".contains(it);
        let words = text.split(|it: char| it.is_ascii_digit() || is_separator(it));
        let [word] = Vec::from_iter(words.filter(|it| !it.is_empty()))[..] else { return None };
        let numbers = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let numbers = Vec::from_iter(numbers);
        let fits = |it: &&str| it.len() <= 2 || (it.len() == 4 && *it >= "1900");
        let is_date = matches!(numbers.len(), 1 | 2) && numbers.iter().all(fits);
        let is_separated = text.contains(is_separator);
        is_date.then(|| Self { word: word.to_lowercase(), numbers, is_separated })
    }

    pub(super) fn months(&self) -> &'static [i8] {
        MONTHS.get(self.word.as_str()).map_or(&[], Vec::as_slice)
    }
}
