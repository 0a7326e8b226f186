//! How long a large answer is awaited, over a link whose speed is not known.

use std::time::Duration;

use crate::Moment;

/// An answer that has paused for this long is no longer taken to be arriving.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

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
    /// When the first and the latest bytes came from the peer that is awaited.
    arriving: Option<(Moment, Moment)>,
}

impl Patience {
    /// It starts at `shortest`.
    pub const fn between(shortest: Duration, longest: Duration) -> Self {
        Self { timeout: shortest, shortest, longest, has_run_out: false, arriving: None }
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

    /// More has come of a long message from the peer that is awaited.
    pub fn handle_arriving(&mut self, now: Moment) {
        self.arriving.get_or_insert((now, now)).1 = now;
    }

    /// Whether that peer is to be asked again, and no other. The message may not be its answer, but if
    /// it is, the peer sends no second. No peer is kept for more than the longest timeout.
    pub fn is_arriving(&self, now: Moment) -> bool {
        self.arriving.is_some_and(|(first, latest)| {
            now.since(first) < self.longest && now.since(latest) < LONGEST_PAUSE
        })
    }

    /// The peer has answered, or has been given up on.
    pub fn end_arrival(&mut self) {
        self.arriving = None;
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
