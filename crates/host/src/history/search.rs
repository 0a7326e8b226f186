//! Questions for the disk, answered a step at a time.
//!
//! No step does much more than its [`Budget`], however old the ledger is. Between steps a search holds
//! no view of the member's memory, so any number can wait, and any can be dropped.

use std::cell::Cell;

use kedge_ledger::{Height, MainHeight};
use kedge_service::{Refusal, Reply};
use kedge_shard::{Recall, View};

use super::{Arrivals, History, Probing, query::Reading};

/// The work of one step, in records read from the archive. Its last block may go beyond that.
pub(super) const STEP_RECORDS: usize = 16_384;
/// What the smallest block, or a part of one, counts as.
const READ_RECORDS: usize = 256;
/// What looking an account up in the index counts as.
const LOOKUP_RECORDS: usize = 64;

/// A question for the disk, and what has been found so far.
pub(crate) enum Search {
    Query(Box<Reading>),
    /// Records from up to this block.
    Recall(Recall, Height),
    Arrivals(Arrivals),
    Probes(Probing),
    /// Of the main shard's archive. It takes one step, which reads about one record for each shard.
    Cut(MainHeight),
}

impl Search {
    pub(crate) fn needs_view(&self) -> bool {
        matches!(self, Self::Query(_))
    }

    /// Does one step, and gives the reply if that was the last. Each step may have a later view.
    pub(crate) fn step(
        &mut self,
        history: &History,
        view: Option<&View>,
    ) -> Result<Option<Reply>, Refusal> {
        match self {
            Self::Query(reading) => view.map_or(Ok(None), |view| reading.step(history, view)),
            Self::Recall(recall, archived) => history.recall(recall, *archived),
            Self::Arrivals(arrivals) => Ok(arrivals.step(history)),
            Self::Probes(probing) => Ok(Some(Reply::Traces(probing.finish(history)))),
            Self::Cut(height) => Ok(Some(Reply::Cut(history.cut(*height)?))),
        }
    }
}

/// Counts the work of one step.
#[derive(Default)]
pub(super) struct Budget {
    spent_records: Cell<usize>,
}

impl Budget {
    pub(super) fn count_read(&self, records: usize) {
        self.spent_records.update(|spent| spent + records.max(READ_RECORDS));
    }

    pub(super) fn count_lookup(&self) {
        self.spent_records.update(|spent| spent + LOOKUP_RECORDS);
    }

    pub(super) fn is_spent(&self) -> bool {
        self.spent_records.get() >= STEP_RECORDS
    }
}

#[cfg(test)]
#[path = "search_tests.rs"]
mod tests;
