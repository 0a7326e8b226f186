//! Racing other processes for a payer's nonces.
//!
//! Whoever picks a nonce may pick the same as another process, and even for an identical transfer.
//! So it signs a [salted](kedge_ledger::Orders::salted) batch, which is acknowledged only if that very batch
//! took the nonce. Any other outcome is a loss, after which the batch can never execute.

use std::time::Duration;

use kedge_ledger::Record;
use kedge_service::Recorded;

/// The longest pause after the first loss. It doubles with each loss, up to [`LONGEST_PAUSE`].
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);

/// One payment's tries for a nonce.
#[derive(Clone, Copy, Debug)]
pub struct Race {
    pause: Duration,
}

impl Default for Race {
    fn default() -> Self {
        Self { pause: FIRST_PAUSE }
    }
}

impl Race {
    /// The payment has lost its nonce to `winner`. Gives a random pause before it tries the next
    /// nonce, or `None` if it must end: because it was cancelled, or has too little `time_left`.
    pub fn lost_to(&mut self, winner: &Recorded, time_left: Duration) -> Option<Duration> {
        let pause = self.pause.mul_f64(rand::random());
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        let is_cancelled = matches!(winner.record, Record::Cancelled(_));
        // A try that the deadline cut short would turn a certain conflict into an unknown.
        (!is_cancelled && pause + LONGEST_PAUSE < time_left).then_some(pause)
    }
}
