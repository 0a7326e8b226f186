//! Spacing out the calls of one kind to one shard, so that each carries many tasks.

use std::time::Duration;

use crate::Time;

/// The least time between two calls that are not full. Each costs both ends about 60 µs.
const MIN_GAP: Duration = Duration::from_millis(2);
/// A slow call must not make the next ones wait.
const MAX_GAP: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Window {
    in_flight: u32,
    last_sent: Option<Time>,
    round_trip: Duration,
}

impl Window {
    /// When the next call may go, if fewer than `size` are in flight. They are spread over the round
    /// trip, or a distant shard would get them in bursts, with nothing sent in between.
    pub(crate) fn opens_at(&self, size: u32, is_full: bool) -> Option<Time> {
        let gap = match self.in_flight {
            _ if is_full => Duration::ZERO,
            0 => MIN_GAP,
            _ => (self.round_trip / size).clamp(MIN_GAP, MAX_GAP),
        };
        (self.in_flight < size).then(|| self.last_sent.map_or(Time::ZERO, |sent| sent + gap))
    }

    pub(crate) fn last_sent(&self) -> Time {
        self.last_sent.unwrap_or_default()
    }

    pub(crate) fn start(&mut self, now: Time) {
        self.in_flight += 1;
        self.last_sent = Some(now);
    }

    pub(crate) fn finish(&mut self, took: Duration) {
        self.in_flight -= 1;
        self.round_trip = took;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    /// Whether forgetting it would change nothing.
    pub(crate) fn is_idle(&self, now: Time) -> bool {
        self.is_empty() && self.last_sent.is_none_or(|sent| sent + MIN_GAP <= now)
    }
}
