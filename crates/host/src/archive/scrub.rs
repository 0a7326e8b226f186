//! Reading the whole archive again and again, so that damage is found while colleagues can mend it.
//!
//! A pass covers the records that were there when it began, so it ends however fast the archive
//! grows. Each pass is spread over a set time.
//!
//! A start reads only the newest records, which a crash is likeliest to have hurt, and the member is
//! not healthy until it has. The first pass then begins where the wall clock says that it would be, so
//! that a member which restarts often still gets round to every record.

use std::{ops::RangeInclusive, time::Duration};

use kedge_committee::Moment;
use kedge_store::Spot;

use crate::Now;

/// How many of the newest records a start reads at once.
const START_RECORDS: u64 = 256;
/// It reads older files too, while all that it reads take no more than this.
pub(super) const START_BYTES: u64 = 256 << 20;

pub(super) struct Scrub {
    pass_time: Duration,
    heights: RangeInclusive<u64>,
    /// When this pass began, and what share of it was left out. The check at a start has no pace to keep.
    began: Option<(Moment, f64)>,
    pub(super) cursor: Spot,
    /// The records up to here should have been read by now.
    due: u64,
}

impl Scrub {
    pub(super) fn new(pass_time: Duration, heights: RangeInclusive<u64>) -> Self {
        let (first, due) = (*heights.start(), *heights.end());
        let cursor = Spot::start_of(first.max(due.saturating_sub(START_RECORDS - 1)));
        Self { pass_time, heights, began: None, cursor, due }
    }

    /// Has the start read all records from `first` on too.
    pub(super) fn starting_by(mut self, first: Option<u64>) -> Self {
        let first = first.unwrap_or(u64::MAX).max(*self.heights.start());
        self.cursor.height = self.cursor.height.min(first);
        self
    }

    /// Whether the newest records that were there at the start have been read since.
    pub(super) fn has_checked_newest(&self) -> bool {
        self.began.is_some() || self.overdue().is_none()
    }

    /// The last record that should have been read by now, unless it has been.
    pub(super) fn overdue(&self) -> Option<u64> {
        (self.cursor.height <= self.due).then_some(self.due)
    }

    /// Lets more records fall due, and at least one. A new pass covers `heights`.
    pub(super) fn pace(&mut self, now: Now, heights: RangeInclusive<u64>) {
        if self.cursor.height > *self.heights.end() {
            let by_the_clock = self.share_of(Duration::from_micros(now.wall.0)).fract();
            let left_out = if self.began.is_none() { by_the_clock } else { 0.0 };
            (self.heights, self.began) = (heights, Some((now.moment, left_out)));
            self.cursor = Spot::start_of(self.height_at(left_out));
        }
        let Some((began_at, left_out)) = self.began else { return };
        let due = self.height_at(left_out + self.share_of(now.moment.since(began_at)));
        self.due = due.max(self.cursor.height).min(*self.heights.end());
    }

    fn share_of(&self, time: Duration) -> f64 {
        time.div_duration_f64(self.pass_time)
    }

    fn height_at(&self, share: f64) -> u64 {
        let (first, last) = (*self.heights.start(), *self.heights.end());
        first.saturating_add((last.saturating_sub(first) as f64 * share).ceil() as u64)
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Timestamp;

    use super::*;

    #[test]
    fn a_start_reads_only_the_newest_and_frequent_restarts_leave_no_record_unread() {
        let (heights, mut is_read) = (1..=100_000, vec![false; 100_000]);
        for started in (0..1000).step_by(100) {
            let mut scrub = Scrub::new(Duration::from_secs(1000), heights.clone());
            assert_eq!(scrub.cursor.height, 100_001 - START_RECORDS);
            for second in 0..=102 {
                while scrub.overdue().is_some() {
                    is_read[scrub.cursor.height as usize - 1] = true;
                    scrub.cursor.height += 1;
                }
                assert!(scrub.has_checked_newest());
                let wall = Timestamp((started + second) * 1_000_000);
                scrub.pace(
                    Now { moment: Moment(Duration::from_secs(second)), wall },
                    heights.clone(),
                );
            }
        }
        assert!(!is_read.contains(&false));
    }
}
