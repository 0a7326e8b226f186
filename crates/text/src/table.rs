//! Rows under a header.

use std::io::Read;

use crate::{BadRow, Flaw, Row, lines::Lines, row::Splitter};

/// The header shows which of these a table uses.
const SEPARATORS: [u8; 4] = *b",;\t|";
/// The most lines that may come before the header, such as a title or a spreadsheet's `sep=;`.
const MAX_TITLE_LINES: u64 = 20;
/// The most numbers on such a line. With more it may be a row, and no row is ever passed over.
const MAX_TITLE_NUMBERS: usize = 1;
/// The most lines that one row may span, by line breaks in quoted cells.
const MAX_ROW_LINES: usize = 32;

/// A table of which `N` named columns are needed. They may come in any order and letter case, and
/// among other columns. Blank rows, and repeats of the header, are passed over.
pub struct Table<R, const N: usize> {
    lines: Lines<R>,
    splitter: Splitter,
    text: Vec<u8>,
    titles: Vec<Row>,
    header: Row,
    header_width: usize,
    columns: [usize; N],
}

impl<R: Read, const N: usize> Table<R, N> {
    /// Reads up to the header, which must have each of `names` once.
    pub fn new(input: R, names: [&'static str; N]) -> Result<Self, BadRow> {
        let mut lines = Lines::new(input);
        let mut above = Vec::new();
        let header = find_header(&mut lines, &names, &mut above)?;
        let mut columns = [0; N];
        for (column, name) in columns.iter_mut().zip(names) {
            let bad = |flaw| BadRow { line: header.line, flaw };
            let missing = || bad(Flaw::MissingColumn { missing: name, all: names.join(",") });
            *column = header.cells().position(|it| it.is_named(name)).ok_or_else(missing)?;
            if header.cells().rposition(|it| it.is_named(name)) != Some(*column) {
                return Err(bad(Flaw::RepeatedColumn(name)));
            }
        }
        let (mut splitter, header_width) = (Splitter::new(header.separator), header.width());
        let mut titles = vec![Row::default(); above.len()];
        for ((title, text), line) in titles.iter_mut().zip(&above).zip(1..) {
            title.line = line;
            splitter.split(text, title);
        }
        Ok(Self { lines, splitter, text: Vec::new(), titles, header, header_width, columns })
    }

    /// The lines above the header, cut as rows are. Only their values can tell them from rows.
    pub fn titles(&self) -> &[Row] {
        &self.titles
    }

    /// The row that names the columns.
    pub fn header(&self) -> &Row {
        &self.header
    }

    /// Where each of the needed columns is, in the order of their names.
    pub fn columns(&self) -> [usize; N] {
        self.columns
    }

    /// Reads the next row into `row`. Gives false at the end of the input. After an error, the
    /// reading goes on with the next row if there can be one.
    pub fn read(&mut self, row: &mut Row) -> Result<bool, BadRow> {
        while self.read_any(row)? {
            let width = row.width();
            if width == 0 || self.is_header(row) {
                continue;
            }
            let (found, wanted) = (row.cells().len(), self.header.cells().len());
            // A spreadsheet pads the header to its longest row, so blank names count for nothing.
            if width > self.header_width {
                let flaw = Flaw::Unnamed { found: width, named: self.header_width };
                return Err(BadRow { line: row.line, flaw });
            }
            // A stray separator also adds a blank cell at the end, if the last column can be blank.
            let may_be_shifted = found > wanted && !self.columns.contains(&(self.header_width - 1));
            if found < self.header_width || may_be_shifted {
                return Err(BadRow { line: row.line, flaw: Flaw::Width { found, wanted } });
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// The text of the needed columns, in the order of their names.
    pub fn fields<'a>(&self, row: &'a Row) -> Result<[&'a str; N], Flaw> {
        let mut fields = [""; N];
        for (field, column) in fields.iter_mut().zip(self.columns) {
            *field = row.cell(column).map_or(Ok(""), |cell| cell.text())?;
        }
        Ok(fields)
    }

    fn read_any(&mut self, row: &mut Row) -> Result<bool, BadRow> {
        self.text.clear();
        row.line = self.lines.number + 1;
        for lines_before in 0..MAX_ROW_LINES {
            if !self.lines.append_to(&mut self.text)? {
                if lines_before == 0 {
                    return Ok(false);
                }
                break;
            }
            self.text.push(b'\n');
            row.has_line_break = self.lines.line_break.is_some();
            if self.splitter.split(&self.text, row) {
                if lines_before > 0 && self.hides_a_row(row) {
                    break;
                }
                return Ok(true);
            }
        }
        Err(BadRow { line: row.line, flaw: Flaw::OpenQuote })
    }

    /// Two stray quotes in one column make a single cell of all that lies between them. Unlike an
    /// address of two lines, that cell holds the separators of a whole row.
    fn hides_a_row(&self, row: &Row) -> bool {
        let mut spanning = row.cells().filter(|cell| cell.count(b'\n') > 0);
        spanning.any(|cell| cell.count(row.separator) + 1 >= self.header_width)
    }

    fn is_header(&self, row: &Row) -> bool {
        let mut pairs = row.cells().zip(self.header.cells());
        pairs.all(|(cell, name)| cell.text() == name.text()) && row.width() == self.header_width
    }
}

/// The line that has the most of `names`, cut at the separator that shows them. The search ends at
/// the first line that has them all, or that may be a row. The lines that it passes go to `above`.
fn find_header<R: Read>(
    lines: &mut Lines<R>,
    names: &[&str],
    above: &mut Vec<Vec<u8>>,
) -> Result<Row, BadRow> {
    let mut splitters = SEPARATORS.map(Splitter::new);
    let (mut text, mut row) = (Vec::new(), Row::default());
    let (mut best, mut most_names) = (Row::default(), 0);
    best.line = 1;
    let mut is_title = true;
    while is_title && lines.number <= MAX_TITLE_LINES && lines.append_to(&mut text)? {
        text.push(b'\n');
        row.line = lines.number;
        row.has_line_break = lines.line_break.is_some();
        for splitter in &mut splitters {
            let is_closed = splitter.split(&text, &mut row);
            let named = names.iter().filter(|name| row.cells().any(|it| it.is_named(name))).count();
            if named == names.len() {
                let open = BadRow { line: row.line, flaw: Flaw::OpenQuote };
                return if is_closed { Ok(row) } else { Err(open) };
            }
            if named > most_names {
                (best, most_names) = (row.clone(), named);
            }
            let numbers = row.cells().filter_map(|it| it.text().ok()?.parse::<u64>().ok());
            is_title &= numbers.count() <= MAX_TITLE_NUMBERS;
        }
        above.push(std::mem::take(&mut text));
    }
    Ok(best)
}
