//! Whether a second prover thread would get a processor of its own.
//!
//! The rest of the node must leave two. On a shared machine that is not enough, so the provers must
//! also not have been waiting for theirs. A host that steals time makes nobody wait in that sense,
//! and then a second thread helps most.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

/// What the rest of the node must leave unused. It is more than two, since its work comes in bursts.
const NEEDED_PROCESSORS: f64 = 2.25;
/// The most that provers may wait for a processor, for each second that they run.
const MAX_WAIT: f64 = 0.5;
/// Readings fade with this time constant.
const MEMORY: Duration = Duration::from_secs(2);
/// A wait that has faded to less than this part of the time is forgotten.
const NEGLIGIBLE: f64 = 0.02;

/// Running totals, or what they have lately grown by in each second.
#[derive(Clone, Copy, Default)]
struct Usage {
    process: f64,
    burnt: f64,
    waited: f64,
}

/// It belongs to the core thread.
pub(crate) struct SpareCore {
    waits: Waits,
    last: Option<(Instant, Usage)>,
    rates: Usage,
}

/// The time for which prover threads have been ready to run, and have had no processor.
#[derive(Clone, Default)]
pub(crate) struct Waits(Arc<AtomicU64>);

impl SpareCore {
    pub(crate) fn new(waits: Waits) -> Self {
        Self { waits, last: None, rates: Usage::default() }
    }

    /// Takes the CPU time so far of the `process`, and the part of it that proofs have `burnt`.
    pub(crate) fn judge(
        &mut self,
        now: Instant,
        processors: f64,
        (process, burnt): (Duration, Duration),
    ) -> bool {
        let waited = Duration::from_nanos(self.waits.0.load(Ordering::Relaxed));
        let [process, burnt, waited] = [process, burnt, waited].map(|it| it.as_secs_f64());
        if let Some((then, before)) = self.last.replace((now, Usage { process, burnt, waited })) {
            let elapsed_s = (now - then).as_secs_f64().max(f64::EPSILON);
            let kept = (-elapsed_s / MEMORY.as_secs_f64()).exp();
            let blend = |rate: f64, growth: f64| kept * rate + (1.0 - kept) * growth / elapsed_s;
            self.rates = Usage {
                process: blend(self.rates.process, process - before.process),
                burnt: blend(self.rates.burnt, burnt - before.burnt),
                waited: blend(self.rates.waited, waited - before.waited),
            };
        }
        let Usage { process, burnt, waited } = self.rates;
        processors - (process - burnt) >= NEEDED_PROCESSORS
            && waited <= MAX_WAIT * burnt + NEGLIGIBLE
    }
}

impl Waits {
    /// Runs `job`, and counts what this thread waits meanwhile.
    pub(crate) fn watch<T>(&self, job: impl FnOnce() -> T) -> T {
        let (before, done) = (thread_wait_ns(), job());
        self.0.fetch_add(thread_wait_ns().saturating_sub(before), Ordering::Relaxed);
        done
    }
}

/// It is zero where the system does not tell.
fn thread_wait_ns() -> u64 {
    let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    text.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after ten seconds, in each of which one is burnt, and these are used and waited besides.
    fn is_spare(processors: f64, other_ms: u64, waited_ms: u64) -> bool {
        let (start, mut spare) = (Instant::now(), SpareCore::new(Waits::default()));
        let judge = |second: u64| {
            spare.waits.0.store(second * waited_ms * 1_000_000, Ordering::Relaxed);
            let burnt = Duration::from_secs(second);
            let process = burnt + Duration::from_millis(second * other_ms);
            spare.judge(start + Duration::from_secs(second), processors, (process, burnt))
        };
        Vec::from_iter((0..=10).map(judge))[10]
    }

    #[test]
    fn a_core_is_spare_only_if_neither_the_node_nor_its_neighbours_need_it() {
        assert!(is_spare(4.0, 1500, 100));
        assert!(!is_spare(2.0, 0, 0));
        assert!(!is_spare(4.0, 2000, 0));
        assert!(!is_spare(32.0, 100, 1000));
    }
}
