//! Where the core thread sleeps: in a runtime of its own, so that a socket can wake it directly.
//!
//! In a virtual machine, waking a thread costs more than handling a small message does. So the core
//! reads the consensus connections itself, and no other thread has to wake to pass their messages on.

use std::{io, sync::Arc, time::Instant};

use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::Notify,
    task,
};

use self::timer::Timer;

/// Its tasks run only while its owner calls [`Reactor::poll`] or [`Reactor::sleep_until`].
pub(crate) struct Reactor {
    timer: Timer,
    wakeups: Arc<Notify>,
    /// It is there until this is dropped.
    runtime: Option<Runtime>,
}

/// The end that other threads hold.
pub(crate) struct Remote {
    wakeups: Arc<Notify>,
    pub(crate) runtime: Handle,
}

impl Remote {
    /// Ends the current sleep, or else the next one.
    pub(crate) fn wake(&self) {
        self.wakeups.notify_one();
    }
}

impl Reactor {
    pub(crate) fn new() -> io::Result<(Self, Remote)> {
        let runtime = Builder::new_current_thread().thread_name("network").enable_all().build()?;
        let remote = Remote { wakeups: Arc::default(), runtime: runtime.handle().clone() };
        let timer = {
            let _context = runtime.enter();
            Timer::new()?
        };
        Ok((Self { timer, wakeups: remote.wakeups.clone(), runtime: Some(runtime) }, remote))
    }

    /// Lets each task read what has reached its socket, and never sleeps.
    pub(crate) fn poll(&self) {
        self.block_on(async {
            // The runtime looks at its sockets at the first yield, and runs their tasks at the second.
            task::yield_now().await;
            task::yield_now().await;
        });
    }

    /// Runs the tasks until `deadline` or a call of [`Remote::wake`]. It may return sooner.
    pub(crate) fn sleep_until(&self, deadline: Instant) {
        self.block_on(async {
            tokio::select! {
                biased;
                () = self.wakeups.notified() => {}
                () = self.timer.sleep_until(deadline) => {}
            }
        });
    }

    fn block_on(&self, future: impl Future<Output = ()>) {
        self.runtime.as_ref().expect("only a drop takes it").block_on(future);
    }
}

impl Drop for Reactor {
    /// An ordinary shutdown would panic within another runtime's task.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Tokio's own timers are up to 2 ms late, which is a whole round of the log.
#[cfg(target_os = "linux")]
mod timer {
    use std::{cell::Cell, io, time::Instant};

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::net::unix::pipe;

    pub(super) struct Timer {
        /// It is no pipe, but that is tokio's way to wait for a descriptor without unsafe code.
        file: pipe::Receiver,
        set_for: Cell<Instant>,
    }

    impl Timer {
        pub(super) fn new() -> io::Result<Self> {
            let file = timerfd_create(
                TimerfdClockId::Monotonic,
                TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK,
            )?;
            let file = pipe::Receiver::from_owned_fd_unchecked(file)?;
            Ok(Self { file, set_for: Instant::now().into() })
        }

        /// A follower's deadline moves on with every message, and setting the timer is costly. So one
        /// that is set for an earlier time is left alone, and the sleep then ends early.
        pub(super) async fn sleep_until(&self, deadline: Instant) {
            let now = Instant::now();
            if deadline <= now {
                return;
            }
            if self.set_for.get() <= now || self.set_for.get() > deadline {
                let it_value = (deadline - now).try_into().expect("no sleep lasts for aeons");
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &once)
                    .expect("a timer takes any time to come");
                self.set_for.set(deadline);
            }
            self.file.readable().await.expect("the runtime is running");
            // This makes tokio forget the expiry. Setting the timer again makes the kernel forget it.
            _ = self.file.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod timer {
    pub(super) struct Timer;

    impl Timer {
        pub(super) fn new() -> std::io::Result<Self> {
            Ok(Self)
        }

        pub(super) async fn sleep_until(&self, deadline: std::time::Instant) {
            tokio::time::sleep_until(deadline.into()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::net::UnixStream, sync::mpsc, time::Duration};

    use tokio::io::AsyncReadExt;

    use super::*;

    /// Only a failing test waits this long.
    const PATIENCE: Duration = Duration::from_secs(60);

    /// Otherwise a core that was busy for long would judge its peers without having heard them.
    #[test]
    fn one_poll_reads_what_came_while_the_owner_was_busy() {
        let (reactor, remote) = Reactor::new().unwrap();
        let (mut far_end, near_end) = UnixStream::pair().unwrap();
        near_end.set_nonblocking(true).unwrap();
        let (read, heard) = mpsc::channel();
        remote.runtime.spawn(async move {
            let mut stream = tokio::net::UnixStream::from_std(near_end).unwrap();
            while let Ok(byte) = stream.read_u8().await {
                read.send(byte).unwrap();
            }
        });
        reactor.poll();
        for byte in 0..100 {
            far_end.write_all(&[byte]).unwrap();
            reactor.poll();
            assert_eq!(heard.try_recv(), Ok(byte));
        }
    }

    #[test]
    fn a_sleep_ends_at_its_deadline_though_the_last_one_had_a_later_deadline() {
        let (reactor, remote) = Reactor::new().unwrap();
        let remote = Arc::new(remote);
        for _ in 0..3 {
            let waker = remote.clone();
            remote.runtime.spawn(async move { waker.wake() });
            let later = Instant::now() + PATIENCE;
            reactor.sleep_until(later);

            let deadline = Instant::now() + Duration::from_millis(2);
            let sleeps = (1..).find(|_| {
                reactor.sleep_until(deadline);
                Instant::now() >= deadline
            });
            assert!(sleeps <= Some(2), "it woke {sleeps:?} times");
            assert!(Instant::now() < later, "it slept until the later deadline");
        }
    }
}
