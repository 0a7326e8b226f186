//! What the core tells other threads of its rhythm, so that they wake it less often.
//!
//! A wake-up finds cold caches, and costs more than most inputs do. So under load the tellers' links
//! bring their requests just before a round, and an input that comes just before the core wakes anyway
//! does not wake it.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

use kedge_committee::{Moment, READ_TICK, Rhythm};

/// Under load, a patient input does not wake a core whose timer is this near.
const NEAR: Duration = Duration::from_millis(2);

/// Each time is in microseconds from `origin`, and zero is none.
pub(crate) struct Naps {
    origin: Instant,
    intake: AtomicU64,
    entries_at: AtomicU64,
    /// Patient inputs do not wake the core until a colleague should have ended its round.
    round_over_at: AtomicU64,
    /// Nor do they just before this.
    timer: AtomicU64,
}

impl Naps {
    pub(crate) fn new() -> Self {
        let (intake, entries_at, round_over_at, timer) = Default::default();
        Self { origin: Instant::now(), intake, entries_at, round_over_at, timer }
    }

    /// Call it before taking a batch. Whatever did not wake the core is then in that batch.
    pub(crate) fn begin_turn(&self) {
        self.round_over_at.store(0, SeqCst);
        self.timer.store(0, SeqCst);
    }

    /// The core will wake by `deadline`. Moments count from `epoch`.
    pub(crate) fn end_turn(&self, rhythm: Rhythm, deadline: Moment, epoch: Instant) {
        let micros = |at: Option<Moment>| at.map_or(0, |at| self.micros(epoch + at.0));
        self.intake.store(micros(rhythm.intake), SeqCst);
        self.entries_at.store(micros(rhythm.entries_at), SeqCst);
        self.round_over_at.store(micros(rhythm.round_over_at), SeqCst);
        let is_paced =
            rhythm.is_timed && rhythm.intake.is_some_and(|at| deadline < at + 2 * READ_TICK);
        self.timer.store(micros(is_paced.then_some(deadline)), SeqCst);
    }

    /// Whether an input that has just been queued can do without waking the core.
    pub(crate) fn will_wake_soon(&self, now: Instant) -> bool {
        let (now, near) = (self.micros(now), NEAR.as_micros() as u64);
        now < self.round_over_at.load(SeqCst)
            || (now..now + near).contains(&self.timer.load(SeqCst))
    }

    /// The core's next intake. It may not yet have said when that is, once the last has begun.
    pub(crate) fn next_intake(&self, now: Instant) -> Option<Instant> {
        let told = self.read(&self.intake)?;
        // A leader could name any time.
        [told, told + READ_TICK].into_iter().find(|at| *at > now).map(|at| at.min(now + READ_TICK))
    }

    /// When a busy leader's log has a round.
    pub(crate) fn round_at(&self) -> Option<Instant> {
        self.read(&self.entries_at)
    }

    fn read(&self, time: &AtomicU64) -> Option<Instant> {
        let micros = Some(time.load(SeqCst)).filter(|micros| *micros > 0)?;
        Some(self.origin + Duration::from_micros(micros))
    }

    fn micros(&self, at: Instant) -> u64 {
        at.saturating_duration_since(self.origin).as_micros() as u64 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn an_input_is_left_only_for_a_core_under_load_that_is_about_to_wake() {
        let naps = Naps::new();
        let is_left = |at_ms| naps.will_wake_soon(naps.origin + ms(at_ms));
        naps.end_turn(Rhythm::default(), Moment(ms(10)), naps.origin);
        assert_eq!([1, 9].map(is_left), [false; 2]);

        let rhythm = Rhythm {
            intake: Some(Moment(ms(9))),
            entries_at: None,
            is_timed: true,
            round_over_at: Some(Moment(ms(4))),
        };
        naps.end_turn(rhythm, Moment(ms(10)), naps.origin);
        assert_eq!([1, 5, 9, 11].map(is_left), [true, false, true, false]);
        naps.begin_turn();
        assert_eq!([1, 9].map(is_left), [false; 2]);
    }

    #[test]
    fn requests_wait_a_tick_at_most_and_not_at_all_once_rounds_have_stopped() {
        let naps = Naps::new();
        let rhythm = Rhythm { intake: Some(Moment(ms(60))), ..Rhythm::default() };
        naps.end_turn(rhythm, Moment(ms(100)), naps.origin);
        let wait_ms = |at_ms| {
            let now = naps.origin + ms(at_ms);
            naps.next_intake(now).map(|at| (at - now).as_millis())
        };
        assert_eq!([0, 57, 61, 69].map(wait_ms), [Some(8), Some(3), Some(7), None]);
    }
}
