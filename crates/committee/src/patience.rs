//! How long a large answer is awaited, over a link whose speed is not known.

use std::time::Duration;

/// A timeout that doubles when it proves too short, and halves when half would have done.
///
/// A request that is repeated in vain puts another answer on a link that is already slow, so a fixed
/// timeout never recovers. Silence alone changes nothing, since the peer may be dead.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    timeout: Duration,
    shortest: Duration,
    longest: Duration,
    has_run_out: bool,
}

impl Patience {
    /// It starts at `shortest`.
    pub const fn between(shortest: Duration, longest: Duration) -> Self {
        Self { timeout: shortest, shortest, longest, has_run_out: false }
    }

    /// How long the next answer gets.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// An answer has come with so much of the timeout to `spare`.
    pub fn handle_answer(&mut self, spare: Duration) {
        if spare >= self.timeout / 2 {
            self.timeout = self.shortest.max(self.timeout / 2);
        }
    }

    /// An answer has not come in time.
    pub fn handle_timeout(&mut self) {
        self.has_run_out = true;
    }

    /// An answer has come that is no longer awaited. It counts once for each timeout, so a peer
    /// gains nothing by sending answers unasked.
    pub fn handle_late_answer(&mut self) {
        if std::mem::take(&mut self.has_run_out) {
            self.timeout = self.longest.min(2 * self.timeout);
        }
    }
}
