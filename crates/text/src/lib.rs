//! The one reader of the text that people hand to Kedge.
//!
//! Text is UTF-8, or UTF-16 with a byte order mark. A line may end in LF, CRLF or CR.
//!
//! - [`read_to_string`] reads a small file whole: settings, a key, a certificate.
//! - [`Table`] reads rows under a header, as spreadsheets save them.
//! - [`List`] reads rows with no header, as scripts print them.

mod lines;
mod list;
mod row;
mod table;

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

pub use self::{
    lines::MAX_LINE_BYTES,
    list::List,
    row::{Cell, Row},
    table::Table,
};

/// The largest file that [`read_to_string`] takes.
pub const MAX_FILE_BYTES: u64 = 64 << 20;

/// A line that cannot be used, and why.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {flaw}")]
pub struct BadRow {
    /// The line's number, counting from 1 as an editor does.
    pub line: u64,
    /// What is wrong with the line.
    pub flaw: Flaw,
}

/// What is wrong with the form of a line, whatever its values mean.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// The system failed to read it.
    #[error("it cannot be read: {0}")]
    Unreadable(String),
    /// It has bytes that are not UTF-8.
    #[error("it is not UTF-8 text; save it as UTF-8, which spreadsheets call \"CSV UTF-8\"")]
    NotText,
    /// It is longer than [`MAX_LINE_BYTES`].
    #[error("it is longer than {MAX_LINE_BYTES} bytes")]
    TooLong,
    /// A quote swallows the end of the line, and perhaps the rows after it.
    #[error("a quote is not closed on this line")]
    OpenQuote,
    /// The header lacks a column, or no header comes before the first row.
    #[error("the header must name the columns {all}, and `{missing}` is missing")]
    MissingColumn {
        /// The first column that is not there.
        missing: &'static str,
        /// Every column that is needed.
        all: String,
    },
    /// The header names a column twice.
    #[error("the header has more than one column named `{0}`")]
    RepeatedColumn(&'static str),
    /// The row has text to the right of the last column that has a name.
    #[error(
        "it has {found} columns, and not {named}, so a stray separator may have shifted its cells. \
         If it is right, name every column in the header"
    )]
    Unnamed {
        /// The number of cells in the row, up to the last that is not blank.
        found: usize,
        /// Likewise, in the header.
        named: usize,
    },
    /// The row is wider or narrower than the header.
    #[error("it has {found} columns, and not {wanted}")]
    Width {
        /// The number of cells in the row.
        found: usize,
        /// The number of cells in the header.
        wanted: usize,
    },
}

/// Reads a whole file, like [`std::fs::read_to_string`], but also as Windows programs save it.
pub fn read_to_string(path: impl AsRef<Path>) -> io::Result<String> {
    let mut bytes = Vec::new();
    decode(File::open(path)?).take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        let message = format!("it is larger than {} MiB", MAX_FILE_BYTES >> 20);
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    text.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, Flaw::NotText))
}

/// Bytes that are not UTF-8 pass unchanged, so that they matter only in a cell that is used.
fn decode<R: Read>(input: R) -> DecodeReaderBytes<R, Vec<u8>> {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input)
}

#[cfg(test)]
mod tests;
