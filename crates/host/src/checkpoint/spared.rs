//! What a member keeps for colleagues that are catching up: the checkpoints that they are fetching,
//! and on a leader the log that follows. Otherwise both would be gone two checkpoints later.
//!
//! The time that a catch-up takes grows with the checkpoint, so the log that is kept for it may too.
//! That log is only in memory. The one on the disk is cut as usual, so a restart takes no longer.

use std::time::Duration;

use kedge_committee::{Committee, Moment, Position};
use kedge_ledger::{SEATS, Seat};

use crate::DiskSettings;

/// A checkpoint is kept for this long after one of its chunks is served. It outlasts a fetch's patience.
const IN_USE_FOR: Duration = Duration::from_secs(30);
/// The log may grow to so many usual intervals, or to so many times the checkpoint if that is more.
const MAX_INTERVALS: u64 = 8;
const MAX_CHECKPOINTS: u64 = 4;

pub(super) struct Spared {
    interval_bytes: u64,
    /// The checkpoint that each colleague is fetching, and until when it is taken to be.
    fetched: [Option<(Position, Moment)>; SEATS],
    /// The largest that the log has been left for a follower's sake.
    pub(super) most_log_bytes: u64,
}

impl Spared {
    pub(super) fn new(settings: &DiskSettings) -> Self {
        let interval_bytes = settings.checkpoint_log_bytes;
        Self { interval_bytes, fetched: [None; SEATS], most_log_bytes: 0 }
    }

    pub(super) fn handle_served(&mut self, now: Moment, seat: Seat, position: Position) {
        self.fetched[seat.index()] = Some((position, now + IN_USE_FOR));
    }

    /// The checkpoints that must not be removed yet. A member that is short of disk keeps none.
    pub(super) fn checkpoints(
        &self,
        now: Moment,
        committee: &Committee,
    ) -> [Option<Position>; SEATS] {
        let has_room = !committee.is_short_of_disk();
        self.fetched.map(|it| it.filter(|(_, until)| has_room && now < *until).map(|it| it.0))
    }

    /// Cuts the log in memory, now that a checkpoint of `checkpoint_bytes` has been written.
    pub(super) fn compact(
        &mut self,
        committee: &mut Committee,
        through: Position,
        checkpoint_bytes: u64,
    ) {
        let by_interval = self.interval_bytes.saturating_mul(MAX_INTERVALS);
        let limit_bytes = by_interval.max(checkpoint_bytes.saturating_mul(MAX_CHECKPOINTS));
        let kept = committee.compact_sparing(through, limit_bytes);
        self.most_log_bytes = self.most_log_bytes.max(kept.unwrap_or(0));
    }
}
