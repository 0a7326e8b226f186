//! Telling a seed that hangs from one that only waits for a core on a busy machine.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

/// A seed takes seconds at most. If its thread has run for this long, or has not run at all for this
/// long, some call into a host is never returning.
const HUNG: Duration = Duration::from_secs(300);
/// The unit of the times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// One seed's thread.
pub(crate) struct Watch {
    /// Its folder in `/proc`. Without that it is never seen to run, and so has [`HUNG`] by the clock.
    folder: Arc<OnceLock<PathBuf>>,
    busy: Duration,
    last_ran: Instant,
}

impl Watch {
    pub(crate) fn spawn(work: impl FnOnce() + Send + 'static) -> Self {
        let folder = Arc::new(OnceLock::new());
        let own = folder.clone();
        thread::spawn(move || {
            if let Ok(link) = fs::read_link("/proc/thread-self") {
                own.get_or_init(|| Path::new("/proc").join(link));
            }
            work();
        });
        Self { folder, busy: Duration::ZERO, last_ran: Instant::now() }
    }

    pub(crate) fn is_hung(&mut self, now: Instant) -> bool {
        if let Some(busy) = self.processor_time().filter(|&it| it > self.busy) {
            (self.busy, self.last_ran) = (busy, now);
        }
        self.busy.max(now - self.last_ran) >= HUNG
    }

    fn processor_time(&self) -> Option<Duration> {
        let stat = fs::read_to_string(self.folder.get()?.join("stat")).ok()?;
        let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        user_and_system.map(|ticks| Some(TICK * ticks.parse::<u32>().ok()?)).sum()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc::{self, TryRecvError};

    use super::*;

    #[test]
    fn a_thread_that_still_runs_is_not_hung_by_the_clock_alone_but_one_that_stands_still_is() {
        let (_keep_on, stop) = mpsc::channel::<()>();
        let mut running =
            Watch::spawn(move || while stop.try_recv() == Err(TryRecvError::Empty) {});
        while running.processor_time().is_none_or(|it| it.is_zero()) {
            thread::sleep(TICK);
        }
        assert!(!running.is_hung(Instant::now() + HUNG));

        let mut still = Watch { folder: Arc::default(), busy: TICK, last_ran: Instant::now() };
        assert!(still.is_hung(Instant::now() + HUNG));
        assert!(Watch { busy: HUNG, ..still }.is_hung(Instant::now()));
    }
}
