//! What can happen to a file of money on its way through hands, editors and spreadsheets.
//!
//! Payouts, stdin and imports share these checks. None of them mends anything: what can be read in
//! two ways is refused, for a person to settle.

mod amount;
mod months;
mod name;
mod sources;
mod text;
mod value;

use std::io::Read;

use anyhow::{Result, anyhow};
use kedge_text::{BadRow, Cell, Row, Table};

pub(crate) use self::{
    amount::{Amounts, parse_amount},
    name::{MAX_WIDTH, Origins, is_frail},
    sources::Reading,
    value::{KEPT_DIGITS, rounded},
};
use crate::flaws::{CUT_SHORT, Flaws};

/// The whole rows of a file. Every other line that may be a row becomes a flaw.
pub(crate) struct Rows<R, const N: usize> {
    pub(crate) table: Table<R, N>,
    row: Row,
}

impl<R: Read, const N: usize> Rows<R, N> {
    /// `names[amount]` is the column with the money.
    pub(crate) fn new(
        input: R,
        names: [&'static str; N],
        amount: usize,
        flaws: &mut Flaws,
    ) -> Result<Self, BadRow> {
        let table = Table::new(input, names)?;
        let (header, column) = (table.header(), table.columns()[amount]);
        if !header.has_line_break {
            flaws.add(header.line, CUT_SHORT);
        }
        for title in table.titles() {
            if title.cell(column).is_some_and(|it| amount::may_be_amount(&it.lossy_text())) {
                let flaw = format!(
                    "it is above the header, and has a number in the column `{}`. Move the header \
                     to the top, or take this line out if it is a title",
                    names[amount]
                );
                flaws.add(title.line, flaw);
            }
        }
        Ok(Self { table, row: Row::default() })
    }

    /// What `read` makes of the next row that it takes.
    ///
    /// A last line with no line break may have lost the end of its last cell. `needs_end` is given that
    /// cell and its column, and says whether such a loss could do harm and go unnoticed.
    pub(crate) fn next<T>(
        &mut self,
        flaws: &mut Flaws,
        needs_end: impl Fn(usize, Cell) -> bool,
        mut read: impl FnMut(&Table<R, N>, &Row) -> Result<T>,
    ) -> Option<T> {
        let is_whole = |row: &Row| {
            let last = row.cells().enumerate().next_back();
            row.has_line_break || last.is_some_and(|(at, it)| it.is_quoted || !needs_end(at, it))
        };
        loop {
            let item = match self.table.read(&mut self.row) {
                Ok(true) if is_whole(&self.row) => read(&self.table, &self.row),
                Ok(true) => Err(anyhow!(CUT_SHORT)),
                Ok(false) => return None,
                Err(BadRow { line, flaw }) => {
                    flaws.add(line, flaw);
                    continue;
                }
            };
            match item {
                Ok(item) => return Some(item),
                Err(error) => flaws.add(self.row.line, error),
            }
        }
    }
}

#[cfg(test)]
mod tests;
