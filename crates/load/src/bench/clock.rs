//! Time as a run counts it.

use std::time::{Duration, Instant};

/// Converts between instants and microseconds from the start, which may still lie ahead.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clock {
    pub(super) start: Instant,
}

impl Clock {
    pub(super) fn instant(self, at_us: u64) -> Instant {
        self.start + Duration::from_micros(at_us)
    }

    pub(super) fn at_us(self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.start).as_micros() as u64
    }

    pub(super) fn now_us(self) -> u64 {
        self.at_us(Instant::now())
    }
}
