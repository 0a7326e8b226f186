//! Stopping without making anybody wait.
//!
//! A node may be killed at any moment, but then its committee needs an election, and its block
//! another proof. One that is asked to stop first passes the lead on and finishes its proof.

use std::time::Duration;

use kedge_committee::Moment;

/// The longest that a node takes to stop, whatever it still has in hand.
pub const MAX_STOP: Duration = Duration::from_secs(5);
/// How long it stays after its last duty, to send what is queued and to redirect its clients.
const LINGER: Duration = Duration::from_millis(200);

/// When a host that was asked to stop may halt.
#[derive(Clone, Copy)]
pub(crate) struct Stopping {
    asked_at: Moment,
    /// `None` while it has duties.
    free_since: Option<Moment>,
}

impl Stopping {
    pub(crate) fn new(now: Moment) -> Self {
        Self { asked_at: now, free_since: None }
    }

    pub(crate) fn note(&mut self, now: Moment, has_duties: bool) {
        self.free_since = (!has_duties).then(|| self.free_since.unwrap_or(now));
    }

    pub(crate) fn halt_at(self) -> Moment {
        let latest = self.asked_at + MAX_STOP;
        self.free_since.map_or(latest, |since| latest.min(since + LINGER))
    }
}
