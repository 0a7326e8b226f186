//! Dates that name their month, in any language.

use std::{collections::HashMap, sync::LazyLock};

/// English, German, French, Spanish, Italian, Portuguese and Dutch, without accents. A name's
/// first three letters or more stand for it.
const COMMON_MONTHS: [&str; 12] = [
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

/// The months that each word can be. `listopad` is October in Croatian, and November in Polish.
static MONTHS: LazyLock<HashMap<&str, Vec<i8>>> = LazyLock::new(|| {
    let mut months = HashMap::<_, Vec<_>>::new();
    for (month, line) in (1..=12).zip(lines()) {
        line.split(' ').for_each(|word| months.entry(word).or_default().push(month));
    }
    months
});

/// The names of each month.
fn lines() -> impl Iterator<Item = &'static str> {
    include_str!("months.txt").lines().filter(|it| !it.starts_with('#'))
}

/// Whether a word in lower case is a month in one of the [`COMMON_MONTHS`]' languages.
pub(super) fn is_common_month(word: &str) -> bool {
    let mut names = COMMON_MONTHS.iter().flat_map(|it| it.split(' '));
    word.len() >= 3 && names.any(|it| it.starts_with(word))
}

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
