//! Ids as callers have them.

use std::{fmt, str::FromStr};

use kedge_service::Mark;

/// An id. On a restored ledger, it ends with that ledger's mark.
#[derive(Clone, Copy, Debug)]
pub struct Marked<T>(pub T, pub Option<Mark>);

/// An id has another mark than this ledger's.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("that id is from before a restore, or is another ledger's")]
pub struct OtherLedger;

impl<T: FromStr> Marked<T> {
    /// The id, if it is that of the ledger with this `mark`.
    pub fn on(self, mark: Option<Mark>) -> Result<T, OtherLedger> {
        if self.1 == mark { Ok(self.0) } else { Err(OtherLedger) }
    }

    /// Reads what it displays.
    pub fn read(text: &str) -> Option<Self> {
        let Some((id, digits)) = text.split_once("-r") else {
            return Some(Self(text.parse().ok()?, None));
        };
        let mark = Mark(u64::from_be_bytes(hex::FromHex::from_hex(digits).ok()?));
        Some(Self(id.parse().ok()?, Some(mark)))
    }
}

impl<T: fmt::Display> fmt::Display for Marked<T> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)?;
        self.1.map_or(Ok(()), |Mark(mark)| write!(out, "-r{mark:016x}"))
    }
}
