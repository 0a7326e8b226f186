//! Rows with no header.

use std::io::Read;

use crate::{BadRow, Flaw, Row, lines::Lines, row::Splitter};

/// Rows that each begin with a word. The tab, comma, semicolon or space after that word is the
/// row's separator, and only spaces may be repeated. Cells are read as in a [`Table`](crate::Table).
pub struct List<R> {
    lines: Lines<R>,
    /// The last is for spaces.
    splitters: [Splitter; 4],
    text: Vec<u8>,
}

impl<R: Read> List<R> {
    /// Reads nothing yet.
    pub fn new(input: R) -> Self {
        let splitters = b"\t,; ".map(Splitter::new);
        Self { lines: Lines::new(input), splitters, text: Vec::new() }
    }

    /// Reads the next row that is not blank into `row`. Gives false at the end of the input.
    pub fn read(&mut self, row: &mut Row) -> Result<bool, BadRow> {
        loop {
            self.text.clear();
            if !self.lines.append_to(&mut self.text)? {
                return Ok(false);
            }
            self.text.push(b'\n');
            row.line = self.lines.number;
            row.has_line_break = self.lines.line_break.is_some();

            let word = self.text.iter().skip_while(|&&it| it == b' ');
            let separator = word.skip_while(|it| !b"\t,; ".contains(it)).find(|&&it| it != b' ');
            let [others @ .., spaces] = &mut self.splitters;
            let splitter = others.iter_mut().find(|it| Some(&it.separator) == separator);
            if !splitter.unwrap_or(spaces).split(&self.text, row) {
                return Err(BadRow { line: row.line, flaw: Flaw::OpenQuote });
            }
            if row.width() > 0 {
                return Ok(true);
            }
        }
    }
}
