//! Whether payments are short of processor time on this node, so that reads should give way.
//!
//! Being busy is no strain, since there may be processors to spare. Nor is a crowded machine, while
//! there are few payments. So what counts is how long their signatures wait for a processor. Every
//! member checks those, and so can tell for itself.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// The checks may wait for one part in this many of the time.
const TOLERATED: u32 = 30;
/// How much they may wait at once beyond that, as the time that it takes to be forgotten.
const GRACE: Duration = Duration::from_millis(500);
/// The longest that strain is remembered. It spans the pauses in which a shard refuses everything.
const MEMORY: Duration = Duration::from_secs(2);

/// Those who check signatures tell it, and the gateway asks it.
#[derive(Debug, Default)]
pub struct Strain {
    forgotten_at: Mutex<Option<Instant>>,
}

impl Strain {
    /// Does `work`, which must not block, and notes how long it was kept from a processor.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, used) = (Instant::now(), thread_cpu_time());
        let result = work();
        let (used, now) = (thread_cpu_time().saturating_sub(used), Instant::now());
        self.note(now, (now - began).saturating_sub(used));
        result
    }

    pub(crate) fn is_felt(&self, now: Instant) -> bool {
        self.forgotten_at.lock().is_some_and(|at| at > now + GRACE)
    }

    fn note(&self, now: Instant, waited: Duration) {
        let mut forgotten_at = self.forgotten_at.lock();
        let from = forgotten_at.map_or(now, |at| at.max(now));
        *forgotten_at = Some((from + waited * TOLERATED).min(now + GRACE + MEMORY));
    }
}

/// The processor time that this thread has used.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether there is strain after `seconds` in which each 100 ms held a wait of `waited_ms`, and
    /// then `rest` with none.
    fn is_felt(waited_ms: u64, seconds: u32, rest: Duration) -> bool {
        let (strain, mut now) = (Strain::default(), Instant::now());
        for _ in 0..10 * seconds {
            now += Duration::from_millis(100);
            strain.note(now, Duration::from_millis(waited_ms));
        }
        strain.is_felt(now + rest)
    }

    #[test]
    fn short_waits_are_never_a_strain_and_long_ones_are_within_a_second() {
        assert!(!is_felt(3, 3600, Duration::ZERO));
        assert!(is_felt(6, 1, Duration::ZERO));
    }

    #[test]
    fn the_longest_strain_outlasts_a_pause_and_is_soon_forgotten() {
        assert!(is_felt(90, 3600, MEMORY / 2));
        assert!(!is_felt(90, 3600, MEMORY));
    }
}
