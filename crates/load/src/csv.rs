//! Files of comma-separated numbers and words, read a line at a time. Nothing is ever quoted.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
    str::FromStr,
};

use kedge_ledger::AccountId;

/// Several times the longest line that makes sense. A longer one is an error.
const MAX_LINE_BYTES: u64 = 1024;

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
    file: BufReader<File>,
    line: Vec<u8>,
    number: u64,
}

impl<const COLUMNS: usize> Reader<COLUMNS> {
    pub(crate) fn open(path: &Path, header: &'static str) -> Result<Self, FileError> {
        let file = File::open(path).map_err(|error| FileError::Io(path.into(), error))?;
        let file = BufReader::new(file);
        let mut reader = Self { path: path.into(), header, file, line: Vec::new(), number: 0 };
        let is_header =
            |names: [&str; COLUMNS]| Ok(names.join(",").trim_start_matches('\u{feff}') == header);
        match reader.next(is_header) {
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
        loop {
            self.line.clear();
            self.number += 1;
            match self.file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut self.line) {
                Err(error) => return Some(Err(FileError::Io(self.path.clone(), error))),
                Ok(0) => return None,
                Ok(_) if self.line.trim_ascii().is_empty() => {}
                Ok(_) => break,
            }
        }
        let text = String::from_utf8_lossy(&self.line);
        let parsed = if self.line.len() as u64 == MAX_LINE_BYTES {
            Err(BadLine::TooLong)
        } else if text.split(',').count() != COLUMNS {
            Err(BadLine::Columns(self.header))
        } else {
            let mut fields = text.split(',');
            parse(std::array::from_fn(|_| fields.next().unwrap_or_default().trim()))
        };
        Some(parsed.map_err(|flaw| FileError::Line(self.path.clone(), self.number, flaw)))
    }
}

pub(crate) fn field<T: FromStr>(column: &'static str, text: &str) -> Result<T, BadLine> {
    text.parse().map_err(|_| BadLine::Field { column, text: text.into() })
}
