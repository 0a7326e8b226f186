//! Keeping the batches that are on their way to a shard within what its link can carry in time.
//!
//! A batch that takes seconds to upload is given up, or is stale when it arrives. Sent again at the same
//! size, it would never pass, and nor would the payments behind it.

use std::time::Duration;

use crate::Time;

/// The window after a timeout. A link of 256 kbit/s carries it in a second.
const LEAST_BYTES: u64 = 32 << 10;
/// A batch that is answered within this time widens the window by its own size. One that is lost
/// sooner was not lost to a slow link.
const PROMPT: Duration = Duration::from_secs(1);
/// The window is lifted after this, since answers can also be late for other reasons than the link.
const LIFE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Uplink {
    in_flight_bytes: u64,
    window_bytes: u64,
    limited_until: Time,
}

impl Uplink {
    /// How large the next batch may be, unless it must wait for an answer to an earlier one.
    pub(crate) fn room_bytes(&self, now: Time) -> Option<u64> {
        if now >= self.limited_until {
            return Some(u64::MAX);
        }
        let half = self.window_bytes / 2;
        (self.in_flight_bytes <= half).then_some(half)
    }

    pub(crate) fn note_sent(&mut self, length_bytes: u64) {
        self.in_flight_bytes += length_bytes;
    }

    /// A batch has been answered, or else `is_lost`.
    pub(crate) fn note_end(&mut self, now: Time, length_bytes: u64, took: Duration, is_lost: bool) {
        if is_lost && took >= PROMPT && self.in_flight_bytes > 2 * LEAST_BYTES {
            (self.window_bytes, self.limited_until) = (LEAST_BYTES, now + LIFE);
        } else if !is_lost && took < PROMPT && 2 * self.in_flight_bytes > self.window_bytes {
            self.window_bytes += length_bytes;
        }
        self.in_flight_bytes -= length_bytes;
    }
}
