//! The cursor for `now` of a teller that has never had the ledger's time.
//!
//! Its wall clock may be wrong, and may be set before the cursor comes back. So the cursor also has
//! its age, which each teller that cannot yet serve it counts on. Only the way from one process to
//! another is counted by nobody.

use std::{
    iter,
    time::{Duration, Instant},
};

use kedge_client::{format_time, parse_time};
use kedge_ledger::Timestamp;

const PREFIX: &str = "teller_";
/// How far before another process's cursor a stream starts. Events are skipped only if the first clock
/// was faster by more, and the reader was also away from every teller for longer.
const LEEWAY: Duration = Duration::from_hours(1);
/// How long an `EventSource` is told to wait before it comes back.
pub(super) const RECONNECT_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct OwnClock {
    /// Tells this process from others.
    process: u64,
    started: Instant,
}

/// The moment that a cursor stands for.
pub(super) struct Reading {
    wall: Timestamp,
    /// How long before `counted_at` it was.
    age: Duration,
    counted_at: Instant,
    /// Whether it has gone from one process to another, and so may be older.
    has_gap: bool,
}

impl OwnClock {
    pub(super) fn start() -> Self {
        Self { process: rand::random(), started: Instant::now() }
    }

    pub(super) fn write(&self, reading: &Reading, now: Instant) -> String {
        let (wall, gaps) = (format_time(reading.wall), u8::from(reading.has_gap));
        let run_us = now.duration_since(self.started).as_micros();
        let age_us = reading.age_at(now).as_micros();
        format!("{PREFIX}{wall}_{}_{run_us}_{age_us}_{gaps}", self.process)
    }

    /// Reads a cursor that `came` back at that instant.
    pub(super) fn read(&self, cursor: &str, came: Instant) -> Option<Reading> {
        let mut parts = cursor.strip_prefix(PREFIX)?.split('_');
        let wall = parse_time(parts.next()?).ok()?;
        let mut number = || parts.next()?.parse::<u64>().ok();
        let (process, run_us, age_us, gaps) = (number()?, number()?, number()?, number()?);
        let age = Duration::from_micros(age_us);
        if process != self.process {
            let age = age + RECONNECT_PAUSE;
            return Some(Reading { wall, age, counted_at: came, has_gap: true });
        }
        let counted_at = self.started.checked_add(Duration::from_micros(run_us))?;
        Some(Reading { wall, age, counted_at, has_gap: gaps > 0 })
    }
}

impl Reading {
    /// The moment at which a call `began`.
    pub(super) fn of(began: Instant) -> Self {
        let wall = earlier_by(crate::expiry::now(), began.elapsed());
        Self { wall, age: Duration::ZERO, counted_at: began, has_gap: false }
    }

    /// The times to start at, by the ledger's clock, which shows `time` just `now`. A later one is only
    /// for a ledger that no longer keeps the one before.
    pub(super) fn starts(&self, time: Timestamp, now: Instant) -> Vec<Timestamp> {
        let by_age = earlier_by(time, self.age_at(now));
        if !self.has_gap {
            return vec![by_age];
        }
        // An early start loses nothing. A reader that seems to have been away for long gives up no leeway.
        let absence = Duration::from_micros(by_age.0.saturating_sub(self.wall.0));
        let halve = |it: &Duration| (!it.is_zero()).then(|| Duration::from_secs(it.as_secs() / 2));
        let leeways = iter::successors(Some(LEEWAY), |it| halve(it).filter(|&it| it >= absence));
        leeways.map(|it| earlier_by(self.wall.min(by_age), it)).collect()
    }

    fn age_at(&self, now: Instant) -> Duration {
        self.age + now.duration_since(self.counted_at)
    }
}

pub(super) fn earlier_by(time: Timestamp, span: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: u64 = 3_600_000_000;
    /// When the reader first called, by the ledger's clock.
    const BEGAN: Timestamp = Timestamp(1000 * HOUR_US);

    /// Where a reader starts that got its cursor from teller 0, whose clock is a day fast. It comes
    /// back to these tellers after so many minutes, and the last of them serves it.
    fn start_after(calls: &[(usize, u64)]) -> Timestamp {
        let (tellers, began) = ([(); 3].map(|()| OwnClock::start()), Instant::now());
        let mut reading = Reading { wall: Timestamp(BEGAN.0 + 24 * HOUR_US), ..Reading::of(began) };
        let (mut cursor, mut now) = (tellers[0].write(&reading, began), began);
        for &(teller, minutes) in calls {
            now = began + Duration::from_mins(minutes);
            reading = tellers[teller].read(&cursor, now).unwrap();
            cursor = tellers[teller].write(&reading, now);
        }
        reading.starts(Timestamp(BEGAN.0 + (now - began).as_micros() as u64), now)[0]
    }

    #[test]
    fn a_reader_that_waits_for_hours_skips_nothing_at_any_teller() {
        assert_eq!(start_after(&[(0, 1), (0, 180)]), BEGAN);
        assert!(start_after(&[(0, 180), (1, 181)]) <= BEGAN);
        assert!(start_after(&[(0, 180), (1, 200), (1, 400), (2, 420), (2, 600)]) <= BEGAN);
    }

    /// What is left of TU3.
    #[test]
    #[should_panic(expected = "events are skipped")]
    fn a_reader_that_stays_away_for_hours_with_a_fast_tellers_cursor_skips_nothing_at_another() {
        assert!(start_after(&[(1, 180)]) <= BEGAN, "events are skipped");
    }

    #[test]
    fn an_old_cursor_gives_up_no_leeway() {
        let now = Instant::now();
        let reading = Reading { wall: BEGAN, has_gap: true, ..Reading::of(now) };
        let starts = reading.starts(Timestamp(BEGAN.0 + HOUR_US), now);
        assert_eq!(starts, [earlier_by(BEGAN, LEEWAY)]);
    }
}
