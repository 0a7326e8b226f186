//! Cuts a line into cells.

use std::ops::Range;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use crate::Flaw;

/// The cells of one row. Reading into the same `Row` again reuses its memory.
#[derive(Clone, Debug, Default)]
pub struct Row {
    /// The line on which the row begins, counting from 1.
    pub line: u64,
    /// The character between its cells.
    pub separator: u8,
    /// False for a last line with no line break, which a writer that died may have cut short.
    pub has_line_break: bool,
    bytes: Vec<u8>,
    spans: Vec<Span>,
}

#[derive(Clone, Debug)]
struct Span {
    range: Range<usize>,
    strict: Range<usize>,
    is_quoted: bool,
    is_indented: bool,
    outruns_quotes: bool,
}

/// One cell of a [`Row`].
#[derive(Clone, Copy, Debug)]
pub struct Cell<'a> {
    bytes: &'a [u8],
    strict: &'a [u8],
    /// Whether it goes on after a closing quote.
    pub outruns_quotes: bool,
    /// Whether it was written in quotes.
    pub is_quoted: bool,
    /// Whether it was written with ASCII spaces round it, inside any quotes or outside them.
    pub is_padded: bool,
    /// Whether a space follows the separator before it.
    pub is_indented: bool,
}

impl Row {
    /// The cell in a column, counting from 0.
    pub fn cell(&self, column: usize) -> Option<Cell<'_>> {
        self.spans.get(column).map(|span| self.cell_at(span))
    }

    /// Every cell, from left to right.
    pub fn cells(&self) -> impl ExactSizeIterator<Item = Cell<'_>> + DoubleEndedIterator {
        self.spans.iter().map(|span| self.cell_at(span))
    }

    /// The number of cells, up to the last that is not blank.
    pub fn width(&self) -> usize {
        self.cells().rposition(|cell| !cell.is_blank()).map_or(0, |last| last + 1)
    }

    fn cell_at(&self, span: &Span) -> Cell<'_> {
        let bytes = &self.bytes[span.range.clone()];
        let is_padded = span.is_indented || bytes.trim_ascii().len() < bytes.len();
        let strict = &self.bytes[span.strict.clone()];
        let Span { is_quoted, is_indented, outruns_quotes, .. } = *span;
        Cell { bytes, strict, outruns_quotes, is_quoted, is_padded, is_indented }
    }
}

impl<'a> Cell<'a> {
    /// The cell's one line of text, without its quotes or any white space round it.
    pub fn text(self) -> Result<&'a str, Flaw> {
        if self.count(b'\n') > 0 {
            return Err(Flaw::OpenQuote);
        }
        str::from_utf8(self.bytes).map(str::trim).map_err(|_| Flaw::NotText)
    }

    /// The text, with a replacement character for each byte that is not UTF-8.
    pub fn lossy_text(self) -> String {
        String::from_utf8_lossy(self.bytes).trim().to_owned()
    }

    /// The text by strict CSV, less ASCII spaces round it. A quote after a space is then no quote.
    pub fn strict_text(self) -> String {
        String::from_utf8_lossy(self.strict.trim_ascii()).into_owned()
    }

    pub(crate) fn is_blank(self) -> bool {
        self.text() == Ok("")
    }

    pub(crate) fn is_named(self, name: &str) -> bool {
        self.text().is_ok_and(|text| text.eq_ignore_ascii_case(name))
    }

    pub(crate) fn count(self, byte: u8) -> usize {
        self.bytes.iter().filter(|&&it| it == byte).count()
    }
}

/// Whether a quoted cell has text outside its quotes, which the library would join to the rest.
fn outruns_quotes(written: &[u8]) -> bool {
    let mut outside = written.split(|&it| it == b'"').step_by(2);
    outside.any(|text| !String::from_utf8_lossy(text).trim().is_empty())
}

/// Cuts lines at one separator, by the rules of CSV.
pub(crate) struct Splitter {
    pub(crate) separator: u8,
    reader: Reader,
}

impl Splitter {
    pub(crate) fn new(separator: u8) -> Self {
        Self { separator, reader: ReaderBuilder::new().delimiter(separator).build() }
    }

    /// Replaces the cells of `row` with those of `text`, which must end with a line feed. Gives
    /// false if a quote is still open there.
    pub(crate) fn split(&mut self, mut text: &[u8], row: &mut Row) -> bool {
        row.separator = self.separator;
        row.spans.clear();
        row.bytes.resize(text.len(), 0);
        // Files that were joined end to end each bring their byte order mark.
        let mut mark = Some("\u{feff}".as_bytes()).filter(|it| text.starts_with(it));
        text = &text[mark.map_or(0, <[u8]>::len)..];
        if text.trim_ascii().is_empty() {
            return true;
        }
        self.reader.reset();
        let mut start = 0;
        loop {
            // The library would take a quote that follows a space for part of the cell.
            let indent = text.iter().take_while(|&&it| it == b' ').count();
            text = &text[indent..];
            let (result, read, written) = self.reader.read_field(text, &mut row.bytes[start..]);
            let ReadFieldResult::Field { record_end } = result else { return false };
            let range = start..start + written;
            let (is_quoted, is_indented) = (text[0] == b'"', indent > 0);
            let mut strict = range.clone();
            if mark.is_some() || (is_quoted && is_indented) {
                let mark = mark.take().unwrap_or_default();
                strict = row.bytes.len()..row.bytes.len() + mark.len() + read - 1;
                row.bytes.extend_from_slice(mark);
                row.bytes.extend_from_slice(&text[..read - 1]);
            }
            let outruns_quotes = is_quoted && outruns_quotes(&text[..read - 1]);
            row.spans.push(Span { range, strict, is_quoted, is_indented, outruns_quotes });
            if record_end {
                return true;
            }
            text = &text[read..];
            start += written;
        }
    }
}
