//! Tables of numbers and words, read a line at a time.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    str::FromStr,
};

use kedge_ledger::AccountId;
use kedge_text::{BadRow, Flaw, Row, Table};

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
    /// It is no row of the table, or the table has no header.
    #[error(transparent)]
    Form(#[from] Flaw),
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

/// A file of which `COLUMNS` named columns are read.
pub(crate) struct Reader<const COLUMNS: usize> {
    path: PathBuf,
    table: Box<Table<File, COLUMNS>>,
    row: Row,
}

impl<const COLUMNS: usize> Reader<COLUMNS> {
    /// `header` has the names of the columns, with commas between them.
    pub(crate) fn open(path: &Path, header: &'static str) -> Result<Self, FileError> {
        let file = File::open(path).map_err(|error| FileError::Io(path.into(), error))?;
        let names = Vec::from_iter(header.split(',')).try_into().expect("a name for each column");
        match Table::new(file, names) {
            Ok(table) => Ok(Self { path: path.into(), table: table.into(), row: Row::default() }),
            Err(BadRow { line, flaw }) => Err(FileError::Line(path.into(), line, flaw.into())),
        }
    }

    /// Hands the next row's fields to `parse`, in the order of the header that `open` was given.
    pub(crate) fn next<T>(
        &mut self,
        parse: impl FnOnce([&str; COLUMNS]) -> Result<T, BadLine>,
    ) -> Option<Result<T, FileError>> {
        let (line, parsed) = match self.table.read(&mut self.row) {
            Ok(false) => return None,
            Ok(true) => {
                let fields = self.table.fields(&self.row).map_err(BadLine::from);
                (self.row.line, fields.and_then(parse))
            }
            Err(BadRow { line, flaw }) => (line, Err(flaw.into())),
        };
        Some(parsed.map_err(|flaw| FileError::Line(self.path.clone(), line, flaw)))
    }
}

pub(crate) fn field<T: FromStr>(column: &'static str, text: &str) -> Result<T, BadLine> {
    text.parse().map_err(|_| BadLine::Field { column, text: text.into() })
}
