//! Ids as callers have them.

use std::{fmt, str::FromStr};

use kedge_ledger::Edition;
use kedge_service::Mark;

use crate::TransferId;

/// Names one transfer for good, although a rebuilt committee gives the nonces of lost ones to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FullId {
    /// What it is looked up by.
    pub id: TransferId,
    /// The [rebuild](kedge_ledger::Rebuilds) whose committee gave it its nonce, as in `17-4-e6`.
    pub rebuild: Option<Edition>,
}

impl FullId {
    /// A key is its caller's, so no rebuild gives it to another.
    pub fn new(id: TransferId, rebuild: Option<Edition>) -> Self {
        Self { id, rebuild: rebuild.filter(|_| matches!(id, TransferId::Nonce(_))) }
    }
}

impl fmt::Display for FullId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(out)?;
        self.rebuild.map_or(Ok(()), |edition| write!(out, "-e{edition}"))
    }
}

impl FromStr for FullId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((id, digits)) = text.split_once("-e") else {
            return Ok(Self::new(text.parse()?, None));
        };
        let read = Self::new(id.parse()?, digits.parse().ok().map(Edition));
        (read.to_string() == text).then_some(read).ok_or("a transfer's id is of the form 17-4-e6")
    }
}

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
