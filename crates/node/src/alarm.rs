//! Waking a task to the microsecond. Tokio's own timers are up to 2 ms late, which is a whole round of the log.

use std::{task::Context, time::Instant};

#[cfg(target_os = "linux")]
pub(crate) use linux::Alarm;

#[cfg(target_os = "linux")]
mod linux {
    use std::{os::fd::OwnedFd, task::Poll, time::Duration};

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::{Interest, unix::AsyncFd};

    use super::*;

    /// An alarm that is set less than this too early is left. It is usually set again before it rings.
    const TOLERANCE: Duration = Duration::from_millis(10);

    pub(crate) struct Alarm {
        timer: AsyncFd<OwnedFd>,
        set_for: Option<Instant>,
    }

    impl Alarm {
        /// It must be called within a tokio runtime.
        pub(crate) fn new() -> Option<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Monotonic, flags).ok()?;
            #[allow(deprecated, reason = "it is unsound only for a descriptor that is not owned")]
            let timer = AsyncFd::with_interest(timer, Interest::READABLE).ok()?;
            Some(Self { timer, set_for: None })
        }

        /// Has the task woken at `deadline`, or a little before.
        pub(crate) fn wake_by(&mut self, context: &mut Context<'_>, deadline: Instant) {
            // Each ring is an edge of its own, so the timer need not be read.
            while let Poll::Ready(Ok(mut rung)) = self.timer.poll_read_ready(context) {
                rung.clear_ready();
                self.set_for = None;
            }
            let wait = deadline.saturating_duration_since(Instant::now());
            if wait.is_zero() {
                return context.waker().wake_by_ref();
            }
            if self.set_for.is_none_or(|at| deadline < at || deadline > at + TOLERANCE) {
                let it_value = wait.try_into().expect("the core never sleeps for long");
                let once = Itimerspec { it_value, it_interval: Timespec::default() };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                    .expect("the timer and its time are valid");
                self.set_for = Some(deadline);
            }
        }
    }
}

/// Other systems have none, so there the links always have their own thread.
#[cfg(not(target_os = "linux"))]
pub(crate) enum Alarm {}

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub(crate) fn new() -> Option<Self> {
        None
    }

    pub(crate) fn wake_by(&mut self, _context: &mut Context<'_>, _deadline: Instant) {
        match *self {}
    }
}
