//! Files of comma-separated numbers and words, read a line at a time.

use std::{
    fs::File,
    io::{self, Chain, Read, Take},
    path::{Path, PathBuf},
    str::FromStr,
};

use csv::{ReaderBuilder, StringRecord, Terminator};
use kedge_ledger::AccountId;

/// Several times the longest line that makes sense. A longer one is an error.
const MAX_LINE_BYTES: usize = 1024;
/// How much of a file is read in search of a line's end. The library would go on for ever.
const MAX_SEARCH_BYTES: u64 = 1 << 20;

/// Why a trace, an outcomes file or an export cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file itself is the trouble.
    #[error("cannot read {0}: {1}")]
    Io(PathBuf, io::Error),
    /// One of its lines is, counting from 1.
    #[error("{0}, line {1}: {2}")]
    Line(PathBuf, u64, BadLine),
}

/// What is wrong with a line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLine {
    /// The first line does not name the columns.
    #[error("the header must be `{0}`")]
    Header(&'static str),
    /// It has too many fields or too few.
    #[error("it must have the columns `{0}`")]
    Columns(&'static str),
    /// It has no end in sight.
    #[error("it is longer than {MAX_LINE_BYTES} bytes")]
    TooLong,
    /// A field is not what its column holds.
    #[error("`{text}` is no value for `{column}`")]
    Field {
        /// The column's name.
        column: &'static str,
        /// What was there.
        text: String,
    },
    /// Its key is lower than that of the line before.
    #[error("the lines must be sorted by `{0}`")]
    Unsorted(&'static str),
    /// No ledger takes a transfer of nothing.
    #[error("the amount must be above zero")]
    ZeroAmount,
    /// The transfer cannot be signed.
    #[error("account {0} cannot pay: only the treasury's and the trial accounts' keys are known")]
    NoKey(AccountId),
}

/// A file of `COLUMNS` columns under a known header.
pub(crate) struct Reader<const COLUMNS: usize> {
    path: PathBuf,
    header: &'static str,
    /// The file and a newline, so that the last line is counted like any other.
    lines: csv::Reader<Take<Chain<File, &'static [u8]>>>,
    line: StringRecord,
}

impl<const COLUMNS: usize> Reader<COLUMNS> {
    pub(crate) fn open(path: &Path, header: &'static str) -> Result<Self, FileError> {
        let file = File::open(path).map_err(|error| FileError::Io(path.into(), error))?;
        let lines = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .terminator(Terminator::Any(b'\n'))
            .from_reader(file.chain(&b"\n"[..]).take(0));
        let mut reader = Self { path: path.into(), header, lines, line: StringRecord::new() };
        match reader.next(|names| Ok(names.join(",") == header)) {
            Some(Ok(true)) => Ok(reader),
            Some(Err(error @ FileError::Io(..))) => Err(error),
            _ => Err(FileError::Line(reader.path, 1, BadLine::Header(header))),
        }
    }

    /// Hands the next line that is not blank to `parse`.
    pub(crate) fn next<T>(
        &mut self,
        parse: impl FnOnce([&str; COLUMNS]) -> Result<T, BadLine>,
    ) -> Option<Result<T, FileError>> {
        self.lines.get_mut().set_limit(MAX_SEARCH_BYTES);
        let is_endless = loop {
            match self.lines.read_record(&mut self.line) {
                Err(error) => return Some(Err(FileError::Io(self.path.clone(), error.into()))),
                Ok(_) if self.lines.get_ref().limit() == 0 => break true,
                Ok(false) => return None,
                Ok(true) if self.line.len() == 1 && self.line[0].trim().is_empty() => {}
                Ok(true) => break false,
            }
        };
        let parsed = if is_endless || self.line.as_slice().len() > MAX_LINE_BYTES {
            Err(BadLine::TooLong)
        } else if self.line.len() != COLUMNS {
            Err(BadLine::Columns(self.header))
        } else {
            parse(std::array::from_fn(|column| self.line[column].trim()))
        };
        let number = self.lines.position().line() - u64::from(!is_endless);
        Some(parsed.map_err(|flaw| FileError::Line(self.path.clone(), number, flaw)))
    }
}

pub(crate) fn field<T: FromStr>(column: &'static str, text: &str) -> Result<T, BadLine> {
    text.parse().map_err(|_| BadLine::Field { column, text: text.into() })
}
