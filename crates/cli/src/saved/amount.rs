//! Amounts, and the separators that can cut one in two or push another number into its column.
//!
//! A row that has gained a cell and lacks another is as wide as a right one. So each row is judged by
//! itself: it is refused if it could also be such a row, whatever the other rows look like.

use anyhow::{Context, Result, bail, ensure};
use kedge_ledger::Amount;
use kedge_text::{Cell, Row};

use super::value::{is_currency, is_currency_sign};

/// Anything longer is an id, and no part of an amount.
const MAX_DIGITS: usize = 20;
/// What stands for no cents, as in `1250,-`.
const DASHES: [char; 4] = ['-', '–', '—', '='];
/// How the words begin that people write after an amount, beside the currencies' codes and symbols.
const UNITS: [&str; 12] = [
    "cent", "dollar", "euro", "franc", "krona", "krone", "peso", "pound", "rupee", "yen", "yuan",
    "zloty",
];

pub(crate) fn parse_amount(text: &str) -> Result<Amount> {
    let amount = text.parse().ok().filter(|&amount| amount > Amount::ZERO);
    amount.with_context(|| format!("`{text}` is no amount: give whole minor units, above zero"))
}

/// Where the numbers of a file's rows belong.
pub(crate) struct Amounts<'a> {
    /// The columns with money.
    pub(crate) columns: &'a [usize],
    /// The columns with accounts, which no row leaves out.
    pub(crate) accounts: &'a [usize],
    /// Whether a control total vouches for the money.
    pub(crate) has_total: bool,
}

impl Amounts<'_> {
    /// Fails if an amount of `row` could be a part of one, or another column's number.
    pub(crate) fn ensure_whole(&self, row: &Row) -> Result<()> {
        let mut cells = self.columns.iter().chain(self.accounts).filter_map(|&it| row.cell(it));
        ensure!(cells.all(|it| !it.outruns_quotes), "a cell has text after its closing quote");
        for &column in self.columns {
            let bare = |column| row.cell(column).filter(|it: &Cell| !it.is_quoted);
            let Some(amount) = bare(column).filter(|it| it.text() != Ok("")) else { continue };
            if let Some(before) = column.checked_sub(1).and_then(bare) {
                self.ensure_no_head(row, column - 1, before, amount)?;
            }
            if let Some(next) = bare(column + 1) {
                self.ensure_no_tail(row, column + 1, amount, next)?;
                self.ensure_unshifted(row, column, amount, next)?;
            }
        }
        Ok(())
    }

    fn ensure_no_head(&self, row: &Row, column: usize, before: Cell, amount: Cell) -> Result<()> {
        if row.separator != b',' || amount.is_indented {
            return Ok(());
        }
        let (before, amount) = (before.lossy_text(), amount.lossy_text());
        let is_tail = matches!(amount.as_bytes(), [b'0', _] | [b'0', _, _])
            && before.ends_with(|it: char| it.is_ascii_digit());
        let is_head = self.may_be_missing(column) && is_number(before.trim_start_matches('-'));
        ensure!(
            !is_tail && !is_head,
            "`{before}` and `{amount}` could be one number that a comma has split. {}",
            way_out(&amount)
        );
        Ok(())
    }

    fn ensure_no_tail(&self, row: &Row, column: usize, amount: Cell, next: Cell) -> Result<()> {
        // With the cents in an account's place, a row would have a cell beyond its last account.
        let is_in_place = self.accounts.contains(&column)
            && (self.has_total || self.accounts.contains(&(row.width() - 1)));
        if !b", ".contains(&row.separator) || is_in_place {
            return Ok(());
        }
        let is_joined = row.separator == b',' && !next.is_indented;
        let (amount, next) = (amount.lossy_text(), next.lossy_text());
        let (digits, rest) = split_digits(&next);
        // Two amounts side by side are ordinary, so they must really read as one other number.
        let head = amount.trim_start_matches(['+', '-']);
        if self.columns.contains(&column)
            && (next == "0" || (next.len() > 2 && head.len() > 3) || next.len() > 3)
        {
            return Ok(());
        }
        // Nothing else shows whether `50 rent` is a reference, or cents that a space parts from one.
        let is_tail = ends_a_number(rest) || (!self.has_total && is_one_word_apart(rest));
        let is_decimals = is_exponent(rest)
            || may_be_cents(digits, rest, is_tail)
            || (self.may_be_missing(column) && is_number(&next) && !head.starts_with('0'));
        let may_be_group = ends_a_number(after_groups(rest))
            || (head.len() <= 3 && !self.has_total && !rest.starts_with(char::is_alphabetic));
        let mark = if digits.len() == 3 && may_be_group && !head.starts_with('0') {
            "a thousands mark"
        } else if is_joined && is_decimals {
            "a decimal comma"
        } else {
            return Ok(());
        };
        bail!(
            "`{amount}` and `{next}` could be one amount with {mark}. If so, give it in whole minor \
             units with no mark. {}",
            way_out(&amount)
        )
    }

    /// Text that was cut in two, as `Shop, Ltd` is, leaves a space after the new separator.
    fn ensure_unshifted(&self, row: &Row, column: usize, amount: Cell, next: Cell) -> Result<()> {
        let is_text = |it: &Cell| it.lossy_text().contains(char::is_alphabetic);
        let rest = row.cells().take(column).skip(1).find(|it| it.is_padded && is_text(it));
        let is_bare = !amount.is_padded && !next.is_padded && row.separator != b' ';
        let (amount, next) = (amount.lossy_text(), next.lossy_text());
        let Some(rest) = rest.filter(|_| is_bare && !self.has_total && is_number(&next)) else {
            return Ok(());
        };
        bail!(
            "`{}` could be the rest of the cell before it, and then the amount is {next}. If the \
             amount is {amount}, write it in quotes, as \"{amount}\"",
            rest.lossy_text()
        )
    }

    /// Whether a row could lack this column with nothing else to show it.
    fn may_be_missing(&self, column: usize) -> bool {
        !self.has_total && !self.accounts.contains(&column) && !self.columns.contains(&column)
    }
}

fn way_out(amount: &str) -> String {
    format!(
        "If the amount is {amount}, write it in quotes, as \"{amount}\", or separate the columns \
         with semicolons or tabs"
    )
}

/// Whether somebody could mean `text` as an amount, with any sign, marks and currency.
pub(super) fn may_be_amount(text: &str) -> bool {
    let number = text.trim_matches(|it: char| !it.is_ascii_digit());
    let is_part = |it: char| it.is_ascii_digit() || it.is_whitespace() || ".,'’E+".contains(it);
    let letters = text.chars().filter(|it| it.is_alphabetic()).count();
    !number.is_empty() && number.chars().all(is_part) && letters <= 3
}

fn may_be_cents(digits: &str, rest: &str, is_tail: bool) -> bool {
    match digits.len() {
        0 => rest.starts_with(DASHES) && ends_a_number(rest.trim_start_matches(DASHES)),
        1 | 2 => is_tail,
        // Databases and `printf` pad the cents with zeros. Any longer text is no reference, or an id.
        4..=16 => digits[2..].bytes().all(|it| it == b'0') && ends_a_number(rest),
        _ => false,
    }
}

/// Whether `text` is digits, perhaps with a sign or a currency after them.
fn is_number(text: &str) -> bool {
    let (digits, rest) = split_digits(text);
    (1..=MAX_DIGITS).contains(&digits.len()) && ends_a_number(rest)
}

/// Whether digits that `rest` follows are an amount, and not the start of a code, a date or an address.
fn ends_a_number(rest: &str) -> bool {
    let words =
        Vec::from_iter(rest.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()));
    let has_sign = rest.contains(is_currency_sign);
    let Some(&word) = words.first() else { return !rest.contains('%') };
    let is_code = (3..=4).contains(&word.len()) && word.bytes().all(|it| it.is_ascii_uppercase());
    let is_apart = rest.starts_with(char::is_whitespace);
    if words.len() > 1 {
        // With more after it, only a sign or a code in capitals is no ordinary word.
        let begins_with_sign = rest.trim_start().starts_with(is_currency_sign);
        return begins_with_sign || (is_apart && is_code && is_currency(word));
    }
    let lower = word.to_lowercase();
    let is_unit = is_currency(word) || UNITS.iter().any(|it| lower.starts_with(it));
    let is_short = word.chars().count() <= 3 && word.chars().all(char::is_alphabetic);
    is_unit || (is_code && is_apart) || (is_short && (has_sign || !word.is_ascii()))
}

/// Whether `rest` is a space and one word.
fn is_one_word_apart(rest: &str) -> bool {
    rest.starts_with(char::is_whitespace) && rest.split_whitespace().count() == 1
}

/// What follows any more groups and decimals, as in `.000,50 EUR`.
fn after_groups(mut rest: &str) -> &str {
    while let Some((digits, after)) = rest.strip_prefix(['.', '\'', ' ']).map(split_digits)
        && !digits.is_empty()
    {
        rest = after;
    }
    rest
}

fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

fn is_exponent(text: &str) -> bool {
    matches!(text.as_bytes(), [b'E' | b'e', b'+', b'0'..=b'9', ..])
}
