//! Reading the whole archive again and again, so that damage is found while colleagues can mend it.
//!
//! A pass covers the records that were there when it began, so it ends however fast the archive
//! grows. The first pass after a start goes as fast as the disk allows, and the member is not healthy
//! until it is over. Each later pass is spread over a set time.

use std::{ops::RangeInclusive, time::Duration};

use kedge_committee::Moment;
use kedge_store::Spot;

pub(super) struct Scrub {
    pass_time: Duration,
    heights: RangeInclusive<u64>,
    /// When this pass began. The first has no pace to keep.
    began_at: Option<Moment>,
    pub(super) cursor: Spot,
    /// The records up to here should have been read by now.
    due: u64,
}

impl Scrub {
    pub(super) fn new(pass_time: Duration, heights: RangeInclusive<u64>) -> Self {
        let (cursor, due) = (Spot::start_of(*heights.start()), *heights.end());
        Self { pass_time, heights, began_at: None, cursor, due }
    }

    /// Whether every record that was there at the start has been read since.
    pub(super) fn has_checked_all(&self) -> bool {
        self.began_at.is_some() || self.overdue().is_none()
    }

    /// The last record that should have been read by now, unless it has been.
    pub(super) fn overdue(&self) -> Option<u64> {
        (self.cursor.height <= self.due).then_some(self.due)
    }

    /// Lets more records fall due, and at least one. A new pass covers `heights`.
    pub(super) fn pace(&mut self, now: Moment, heights: RangeInclusive<u64>) {
        if self.cursor.height > *self.heights.end() {
            *self = Self { began_at: Some(now), ..Self::new(self.pass_time, heights) };
        }
        let Some(began_at) = self.began_at else { return };
        let (first, last) = (*self.heights.start(), *self.heights.end());
        let share = now.since(began_at).as_secs_f64() / self.pass_time.as_secs_f64();
        let count = (last.saturating_sub(first) as f64 * share).ceil() as u64;
        self.due = first.saturating_add(count).max(self.cursor.height).min(last);
    }
}
