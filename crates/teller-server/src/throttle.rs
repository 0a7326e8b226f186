//! Keeps a line from flooding the log.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(crate) struct Throttle {
    interval: Duration,
    /// When the last line was written, and how many have been left out since.
    last: Mutex<Option<(Instant, u64)>>,
}

impl Throttle {
    pub(crate) const fn new(interval: Duration) -> Self {
        Self { interval, last: Mutex::new(None) }
    }

    /// If a line may be written now, says how many were left out before it.
    pub(crate) fn admit(&self) -> Option<u64> {
        match &mut *self.last.lock() {
            Some((at, left_out)) if at.elapsed() < self.interval => {
                *left_out += 1;
                None
            }
            last => Some(last.replace((Instant::now(), 0)).map_or(0, |it| it.1)),
        }
    }
}
