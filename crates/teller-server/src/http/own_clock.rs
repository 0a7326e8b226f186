//! The cursor for `now` of a teller that has never had the ledger's time.
//!
//! Its wall clock may be wrong, and may be set before the cursor comes back. So the cursor also has
//! how long the process had run, which tells that process the cursor's true age.

use std::time::{Duration, Instant};

use kedge_client::{format_time, parse_time};
use kedge_ledger::Timestamp;

const PREFIX: &str = "teller_";
/// How far before another process's cursor a stream starts. Events are skipped only if that process's
/// clock was faster by more, and the cursor is also older.
const LEEWAY: Duration = Duration::from_hours(1);

pub(super) struct OwnClock {
    /// Tells this process from others.
    process: u64,
    started: Instant,
}

/// A cursor that has come back.
pub(super) struct Reading {
    wall: Timestamp,
    /// When it was, if this process gave it.
    instant: Option<Instant>,
}

impl OwnClock {
    pub(super) fn start() -> Self {
        Self { process: rand::random(), started: Instant::now() }
    }

    /// The cursor for a call that has `waited` so long.
    pub(super) fn cursor(&self, waited: Duration) -> String {
        let wall = format_time(earlier_by(crate::expiry::now(), waited));
        let run_us = self.started.elapsed().saturating_sub(waited).as_micros();
        format!("{PREFIX}{wall}_{}_{run_us}", self.process)
    }

    pub(super) fn read(&self, cursor: &str) -> Option<Reading> {
        let mut parts = cursor.strip_prefix(PREFIX)?.split('_');
        let wall = parse_time(parts.next()?).ok()?;
        let mut number = || parts.next()?.parse::<u64>().ok();
        let run_us = number().filter(|&it| it == self.process).and_then(|_| number());
        let instant = run_us.and_then(|it| self.started.checked_add(Duration::from_micros(it)));
        Some(Reading { wall, instant })
    }
}

impl Reading {
    /// The same moment by the ledger's clock, which shows `now`.
    pub(super) fn by_ledger(&self, now: Timestamp) -> Timestamp {
        if let Some(instant) = self.instant {
            return earlier_by(now, instant.elapsed());
        }
        // An early start loses nothing.
        earlier_by(self.wall.min(now), LEEWAY)
    }
}

pub(super) fn earlier_by(time: Timestamp, span: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(span.as_micros() as u64))
}
