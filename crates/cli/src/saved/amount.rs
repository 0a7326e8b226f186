//! Amounts, and the separators that can cut one in two.

use anyhow::{Context, Result, bail, ensure};
use kedge_ledger::Amount;
use kedge_text::Row;

pub(crate) fn parse_amount(text: &str) -> Result<Amount> {
    let amount = text.parse().ok().filter(|&amount| amount > Amount::ZERO);
    amount.with_context(|| format!("`{text}` is no amount: give whole minor units, above zero"))
}

/// Fails if a separator beside the amount in `column` could be a thousands mark or a decimal comma.
pub(super) fn ensure_whole(row: &Row, column: usize) -> Result<()> {
    ensure_no_head(row, column)?;
    ensure_no_tail(row, column)
}

/// Only a leading zero shows that an amount is the rest of the number before it.
fn ensure_no_head(row: &Row, column: usize) -> Result<()> {
    let before = column.checked_sub(1).and_then(|it| row.cell(it));
    let (Some(before), Some(amount)) = (before, row.cell(column)) else { return Ok(()) };
    if before.is_quoted || amount.is_quoted || amount.is_indented || row.separator != b',' {
        return Ok(());
    }
    let (before, amount) = (before.lossy_text(), amount.lossy_text());
    let is_tail = matches!(amount.as_bytes(), [b'0', _] | [b'0', _, _]);
    ensure!(
        !is_tail || !before.ends_with(|it: char| it.is_ascii_digit()),
        "`{before}` and `{amount}` could be one number that a comma has split. If the amount is \
         {amount}, write it in quotes, as \"{amount}\""
    );
    Ok(())
}

fn ensure_no_tail(row: &Row, column: usize) -> Result<()> {
    let (Some(amount), Some(next)) = (row.cell(column), row.cell(column + 1)) else {
        return Ok(());
    };
    if amount.is_quoted || next.is_quoted || !b", ".contains(&row.separator) {
        return Ok(());
    }
    let is_joined = row.separator == b',' && !next.is_indented;
    let (amount, next) = (amount.lossy_text(), next.lossy_text());
    // Most random ids begin with a digit, and no currency's name is this long.
    let is_id = next.bytes().take_while(u8::is_ascii_hexdigit).count() >= 8;
    let rest = next.trim_start_matches(|it: char| it.is_ascii_digit());
    let digits = &next[..next.len() - rest.len()];
    let mark = if digits.len() == 3 && !is_id && !amount.starts_with('0') {
        "a thousands mark"
    } else if is_joined && (is_exponent(rest) || may_be_decimals(digits, rest, is_id)) {
        "a decimal comma"
    } else {
        return Ok(());
    };
    bail!(
        "`{amount}` and `{next}` could be one amount with {mark}. If so, give it in whole minor \
         units with no mark. If the amount is {amount}, write it in quotes, as \"{amount}\""
    )
}

fn may_be_decimals(digits: &str, rest: &str, is_id: bool) -> bool {
    let is_date = matches!(rest.as_bytes(), [b'-' | b'/' | b'.' | b':', b'0'..=b'9', ..]);
    match digits.len() {
        1 | 2 => !is_date && !is_id,
        // Databases and `printf` pad the cents with zeros. Any longer text is no reference, or an id.
        4..=16 => digits[2..].bytes().all(|it| it == b'0') && ends_a_number(rest),
        _ => false,
    }
}

/// Whether digits that `rest` follows are a number, and not the start of a word.
pub(super) fn ends_a_number(rest: &str) -> bool {
    !rest.starts_with(|it: char| it.is_ascii_graphic() && it != '$')
}

fn is_exponent(text: &str) -> bool {
    matches!(text.as_bytes(), [b'E' | b'e', b'+', b'0'..=b'9', ..])
}
