//! Some faults show only in a leader. So a member that a fault has cost the lead is slow to report
//! that it has recovered, and twice as slow after each relapse.

use std::time::Duration;

use kedge_committee::{Headroom, Moment};

/// For how long it first waives its priority.
const PRIORITY_WAIVED: Duration = Duration::from_secs(60);
/// For how long it first reports no gain in room, unless that ends its shortage.
const ROOM_DOUBTED: Duration = Duration::from_secs(5);
/// The longest that either lasts. A fault this long after that is no relapse.
const LONGEST: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Probation {
    /// When it last lost the lead, and the room that it had then.
    began: Option<(Moment, Headroom)>,
    relapses: u32,
}

impl Probation {
    pub(super) fn begin(&mut self, now: Moment, headroom: Headroom) {
        let is_relapse = self
            .began
            .is_some_and(|(at, _)| now.since(at) <= self.length(PRIORITY_WAIVED) + LONGEST);
        self.relapses = if is_relapse { self.relapses.saturating_add(1) } else { 0 };
        self.began = Some((now, headroom));
    }

    /// Whether it waives its priority.
    pub(super) fn is_on(&self, now: Moment) -> bool {
        self.began.is_some_and(|(at, _)| now.since(at) < self.length(PRIORITY_WAIVED))
    }

    /// The room to report.
    pub(super) fn headroom(&self, now: Moment, headroom: Headroom) -> Headroom {
        match self.began.filter(|(at, _)| now.since(*at) < self.length(ROOM_DOUBTED)) {
            Some((_, then)) if headroom != Headroom::Ample => headroom.max(then),
            _ => headroom,
        }
    }

    fn length(&self, first: Duration) -> Duration {
        first.saturating_mul(2u32.saturating_pow(self.relapses)).min(LONGEST)
    }
}
