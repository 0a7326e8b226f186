//! Telling when a member that has started has replayed its log.
//!
//! It holds the log, and so can vote and acknowledge entries, long before it has applied it. Until
//! then it would keep every client waiting, and sit on any block that it was given to prove.

use kedge_committee::{Committee, LogIndex};
use kedge_service::{Counter, Readiness, Status};

pub(super) struct Replay {
    /// Where the log ended when the member started. `None` once the replay is over.
    end: Option<LogIndex>,
    applied: LogIndex,
    bytes: u64,
}

impl Replay {
    /// `bytes` is the size of the entries after the checkpoint.
    pub(super) fn new(committee: &Committee, bytes: u64) -> Self {
        Self { end: Some(committee.last()), applied: committee.committed(), bytes }
    }

    /// Waits again for all that is in the log now.
    pub(super) fn begin_again(&mut self, committee: &Committee) {
        self.end = Some(committee.last());
    }

    pub(super) fn is_over(&self) -> bool {
        self.end.is_none()
    }

    /// The replay lasts until the member has also caught up with what was committed meanwhile. Tells
    /// whether it has just ended.
    pub(super) fn advance(&mut self, committee: &Committee, applied: LogIndex) -> bool {
        self.applied = applied;
        // A new leader may have cut off the end of the log, if that was never committed.
        let is_reached = |end: &mut LogIndex| applied >= committee.last().min(*end);
        committee.is_ready() && !committee.is_behind() && self.end.take_if(is_reached).is_some()
    }

    pub(super) fn report(&self, last: LogIndex, status: &mut Status) {
        status.counters.add(Counter::LogBytesReplayed, self.bytes);
        if !self.is_over() && status.readiness > Readiness::CatchingUp {
            let applied = self.applied;
            status.readiness = Readiness::CatchingUp;
            status.waiting_for =
                Some(format!("its replay: it has applied {applied} of {last} entries"));
        }
    }
}
