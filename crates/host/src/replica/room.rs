//! Telling whether the disk is short of room, without changing one's mind at every swing.
//!
//! The free space dips whenever a checkpoint is written, so that part is not counted. Other files come
//! and go too, so a member that is short stays so until it has ample room, or has had enough for a while.
//! Any room above the reserve therefore ends a shortage, however little it is.

use std::time::Duration;

use kedge_committee::{Headroom, Moment};

use crate::archive::Space;

/// How long a member that is short must have had its reserve free, unless it has half as much again.
const STEADY_FOR: Duration = Duration::from_secs(10);

pub(super) struct Room {
    pub(super) reserve_bytes: u64,
    /// When it last had less than its reserve, if it has been short ever since.
    lacked_at: Option<Moment>,
}

impl Room {
    pub(super) fn new(reserve_bytes: u64) -> Self {
        Self { reserve_bytes, lacked_at: None }
    }

    /// Takes a look at the disk, or `None` if that failed.
    pub(super) fn headroom_with(&mut self, now: Moment, space: Option<Space>) -> Headroom {
        let half = self.reserve_bytes / 2;
        // The other half is kept for the log, whose writes cannot be put off.
        let room = space.map(|it| it.free_bytes.saturating_add(it.passing_bytes.min(half)));
        match room.and_then(|room| room.checked_sub(self.reserve_bytes)) {
            None => self.lacked_at = Some(now),
            Some(spare) => {
                self.lacked_at.take_if(|at| spare >= half || now.since(*at) >= STEADY_FOR);
            }
        }
        match self.lacked_at {
            None => Headroom::Ample,
            Some(_) if space.is_some_and(|it| it.free_bytes >= half) => Headroom::Short,
            Some(_) => Headroom::Critical,
        }
    }
}
