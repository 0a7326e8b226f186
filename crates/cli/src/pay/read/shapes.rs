//! A number that a comma has split can fill a column that its row lacks, as in `1,2,1250,4999`.
//!
//! Alone, those are also the bytes of a right row. Beside other rows it can stand out: it has a number
//! next to its amount, in a column where they have text, no cell, or numbers of another length.

use std::collections::BTreeMap;

use kedge_text::{Cell, Row};

/// Anything longer is an id, and no part of an amount.
const MAX_DIGITS: usize = 20;
/// Random codes of letters and digits are at least this long. Some are all digits by chance.
const MIN_CODE_LENGTH: usize = 6;

/// What the rows with commas have held so far.
#[derive(Default)]
pub(in crate::pay) struct Shapes {
    rows: u64,
    /// How many had a blank cell, by its column.
    blanks: BTreeMap<usize, u64>,
    /// How many had a number in a column, by the column and the count of digits.
    numbers: BTreeMap<(usize, usize), u64>,
    /// How many had a code in a column, by the column and the code's length.
    codes: BTreeMap<(usize, usize), u64>,
}

/// An unquoted number that only commas and other such numbers part from its row's amount.
#[derive(Clone, Copy)]
pub(super) struct Neighbour {
    column: usize,
    digits: usize,
    /// Whether it comes after the amount.
    is_after: bool,
}

impl Shapes {
    /// Counts `row`, and gives its amount's neighbours but for the accounts.
    pub(super) fn note(&mut self, row: &Row, [payer, payee, amount]: [usize; 3]) -> Vec<Neighbour> {
        if row.separator != b',' {
            return Vec::new();
        }
        self.rows += 1;
        for (column, cell) in row.cells().enumerate() {
            if let Some(digits) = digits_of(cell) {
                *self.numbers.entry((column, digits)).or_default() += 1;
            }
            if cell.text() == Ok("") {
                *self.blanks.entry(column).or_default() += 1;
            }
            if let Some(length) = length_of_code(cell) {
                *self.codes.entry((column, length)).or_default() += 1;
            }
        }
        let bare = |column| row.cell(column).filter(|it| !it.is_quoted).and_then(digits_of);
        let joins_last = |column: usize| {
            bare(column - 1)
                .and(bare(column))
                .and(row.cell(column))
                .is_some_and(|it| !it.is_indented)
        };
        let before = (0..amount).rev().take_while(|column| joins_last(column + 1));
        let after = (amount + 1..).take_while(|&column| joins_last(column));
        let others = before.chain(after).filter(|column| ![payer, payee].contains(column));
        others
            .filter_map(|column| {
                Some(Neighbour { column, digits: bare(column)?, is_after: column > amount })
            })
            .collect()
    }

    /// Why a row with these `neighbours` must not be paid, if it stands out.
    pub(super) fn objection(&self, neighbours: &[Neighbour]) -> Option<String> {
        let column = neighbours.iter().find(|it| self.stands_out(**it))?.column + 1;
        Some(format!(
            "the number in column {column} is unlike what other lines have there, so a comma may \
             have split a number, and a column be missing. If the line is right, write its amount \
             in quotes"
        ))
    }

    /// A column that is mostly blank, or whose numbers come in many lengths, is ordinary.
    fn stands_out(&self, Neighbour { column, digits, is_after }: Neighbour) -> bool {
        let half = (self.rows - self.blanks.get(&column).unwrap_or(&0)) / 2;
        if self.codes.get(&(column, digits)).is_some_and(|&count| count > half) {
            return false;
        }
        let is_apart = |usual: usize| {
            (usual.min(digits)..usual.max(digits))
                .any(|it| !self.numbers.contains_key(&(column, it)))
        };
        let mut lengths = self.numbers.range((column, 0)..=(column, MAX_DIGITS));
        let numbers: u64 = lengths.clone().map(|(_, count)| count).sum();
        numbers <= half
            || (is_after && lengths.any(|(&(_, usual), &count)| count > half && is_apart(usual)))
    }
}

/// How many digits `cell` has, if it is a number. A currency may follow them.
fn digits_of(cell: Cell) -> Option<usize> {
    let text = cell.text().ok()?;
    let rest = text.trim_start_matches(|it: char| it.is_ascii_digit());
    let digits = text.len() - rest.len();
    ((1..=MAX_DIGITS).contains(&digits) && super::amount::ends_a_number(rest)).then_some(digits)
}

fn length_of_code(cell: Cell) -> Option<usize> {
    let text = cell.text().ok()?.as_bytes();
    let is_code = text.iter().all(u8::is_ascii_alphanumeric) && text.iter().any(u8::is_ascii_digit);
    (is_code && (MIN_CODE_LENGTH..=MAX_DIGITS).contains(&text.len())).then_some(text.len())
}
