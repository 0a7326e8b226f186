//! Keeps clients' questions for the disk from taking the processor while there are payments to make.
//!
//! A low priority would not do. Provers have one too, and would lose much of their time.

use std::time::{Duration, Instant};

/// Queries get one part in this many of a processor.
const SHARE: u32 = 4;
/// A burst that would take this long at that pace does not wait.
const SAVINGS: Duration = Duration::from_millis(200);
/// With nothing written to the log for this long, they get all that they want.
const QUIET: Duration = Duration::from_secs(1);

pub(crate) struct Thrift {
    /// The thread's CPU time at the last look.
    used: Duration,
    paid_until: Instant,
    busy_until: Instant,
}

impl Thrift {
    pub(crate) fn new(now: Instant) -> Self {
        Self { used: Duration::ZERO, paid_until: now, busy_until: now }
    }

    /// How long to rest, now that the thread has `used` this much CPU time in all.
    pub(crate) fn rest(&mut self, now: Instant, used: Duration, has_written: bool) -> Duration {
        let cost = used - std::mem::replace(&mut self.used, used);
        if has_written {
            self.busy_until = now + QUIET;
        }
        if now >= self.busy_until {
            return Duration::ZERO;
        }
        // One long job must not shut the lane for longer still.
        self.paid_until = (self.paid_until.max(now) + cost * SHARE).min(now + SAVINGS + QUIET);
        self.paid_until.saturating_duration_since(now + SAVINGS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many whole seconds a thousand queries of 10 ms take.
    fn seconds(has_written: bool) -> u64 {
        let (start, cost) = (Instant::now(), Duration::from_millis(10));
        let (mut thrift, mut now) = (Thrift::new(start), start);
        for count in 1..=1000 {
            now += cost;
            now += thrift.rest(now, cost * count, has_written);
        }
        (now - start).as_secs()
    }

    #[test]
    fn queries_get_a_quarter_of_a_processor_while_the_log_grows_and_all_of_it_otherwise() {
        assert_eq!(seconds(true), (Duration::from_secs(40) - SAVINGS).as_secs());
        assert_eq!(seconds(false), 10);
    }
}
