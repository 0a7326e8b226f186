//! Telling a seed that hangs from one that only waits for a core on a busy machine.

use std::{
    cell::OnceCell,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

/// If a seed's thread has run for this long since its last [milestone](pass_milestone), or has not
/// run at all for this long, it is never going to end.
const HUNG: Duration = Duration::from_secs(300);
/// The unit of the times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

thread_local! {
    static HAS_PASSED_ONE: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Gives this thread its time afresh. Call it only in a loop whose length was fixed before it began,
/// so that a run which never ends still runs out of time.
pub(crate) fn pass_milestone() {
    HAS_PASSED_ONE.with(|cell| {
        if let Some(flag) = cell.get() {
            flag.store(true, Ordering::Relaxed);
        }
    });
}

/// One seed's thread.
pub(crate) struct Watch {
    /// Its folder in `/proc`. Without that it is never seen to run, and so has [`HUNG`] by the clock.
    folder: Arc<OnceLock<PathBuf>>,
    has_passed_milestone: Arc<AtomicBool>,
    busy: Duration,
    busy_at_milestone: Duration,
    last_ran: Instant,
}

impl Watch {
    pub(crate) fn spawn(work: impl FnOnce() + Send + 'static) -> Self {
        let folder = Arc::new(OnceLock::new());
        let has_passed_milestone = Arc::new(AtomicBool::new(false));
        let (own, flag) = (folder.clone(), has_passed_milestone.clone());
        thread::spawn(move || {
            HAS_PASSED_ONE.with(|cell| drop(cell.set(flag)));
            if let Ok(link) = fs::read_link("/proc/thread-self") {
                own.get_or_init(|| Path::new("/proc").join(link));
            }
            work();
        });
        let (busy, busy_at_milestone) = Default::default();
        Self { folder, has_passed_milestone, busy, busy_at_milestone, last_ran: Instant::now() }
    }

    pub(crate) fn is_hung(&mut self, now: Instant) -> bool {
        if let Some(busy) = self.processor_time().filter(|&it| it > self.busy) {
            (self.busy, self.last_ran) = (busy, now);
        }
        if self.has_passed_milestone.swap(false, Ordering::Relaxed) {
            (self.busy_at_milestone, self.last_ran) = (self.busy, now);
        }
        (self.busy - self.busy_at_milestone).max(now - self.last_ran) >= HUNG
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

        let mut still = Watch { busy: TICK, ..Watch::spawn(|| {}) };
        still.folder = Arc::default();
        assert!(still.is_hung(Instant::now() + HUNG));
        assert!(Watch { busy: HUNG, ..still }.is_hung(Instant::now()));
    }

    #[test]
    fn a_milestone_gives_a_thread_its_time_afresh_once() {
        let (passed, wait) = mpsc::channel();
        let spawned = Watch::spawn(move || {
            pass_milestone();
            passed.send(()).unwrap();
        });
        wait.recv().unwrap();
        let (mut watch, now) =
            (Watch { folder: Arc::default(), busy: HUNG, ..spawned }, Instant::now());
        assert!(!watch.is_hung(now));
        watch.busy += HUNG;
        assert!(watch.is_hung(now));
    }
}
