//! Which thread drives the links to other nodes: the core's, or one of their own.
//!
//! Waking a thread costs more than most messages do. So a core with time to spare drives the links
//! itself between its turns, and a message then wakes one thread and not two. A busy core hands them to
//! the `peers` thread, which then encrypts and sends on another processor. The links are the same tasks
//! on the same runtime either way.

use std::{
    future::poll_fn,
    io,
    ops::ControlFlow,
    sync::mpsc,
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
};

use crate::{alarm::Alarm, inbox::Arrivals, process};

/// The core's load is judged over this long.
const WINDOW: Duration = Duration::from_millis(50);
/// The core hands the links over when it uses this share of a processor.
const BUSY: f64 = 0.6;
/// It takes them back after so many windows in a row below this share.
const CALM: (u32, f64) = (10, 0.25);
/// A core that is this late may have messages waiting in its sockets, which it reads before it
/// takes anybody for silent.
const LATE: Duration = Duration::from_millis(1);

/// What a turn of the core ends with: its result, or the latest time for the next turn.
pub(crate) type Turn<T> = ControlFlow<T, Instant>;

/// The links' runtime. It belongs to the core thread.
pub(crate) struct Reactor {
    /// It lasts as long as the process, so that stopping never waits for its tasks.
    runtime: &'static Runtime,
    /// The `peers` thread drives the links until each of these is closed.
    shifts: mpsc::Sender<oneshot::Receiver<()>>,
    /// Present while it does.
    shift: Option<oneshot::Sender<()>>,
}

impl Reactor {
    /// The `peers` thread drives the links whenever the core is not in [`run`](Self::run).
    pub(crate) fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().thread_name("peers").enable_all().build()?;
        let runtime = &*Box::leak(Box::new(runtime));
        let (shifts, queue) = mpsc::channel();
        let drive = move || queue.into_iter().for_each(|shift| _ = runtime.block_on(shift));
        thread::Builder::new().name("peers".into()).spawn(drive)?;
        let mut reactor = Self { runtime, shifts, shift: None };
        reactor.hand_over();
        Ok(reactor)
    }

    pub(crate) fn handle(&self) -> Handle {
        self.runtime.handle().clone()
    }

    /// Gives the core a `turn` whenever something arrives or its time has come, until one breaks off.
    /// Each is told whether the core has time to spare.
    pub(crate) fn run<T>(
        &mut self,
        arrivals: &Arrivals,
        mut turn: impl FnMut(bool) -> Turn<T>,
    ) -> T {
        let mut alarm = Alarm::new();
        let mut load = Load::new(Instant::now(), process::thread_cpu_time());
        loop {
            let ended = match alarm.as_mut().filter(|_| load.is_light) {
                Some(alarm) => self.run_with_links(arrivals, alarm, &mut load, || turn(true)),
                None => turn(false).map_continue(|next| {
                    load.look();
                    arrivals.wait(0, next);
                }),
            };
            if let ControlFlow::Break(result) = ended {
                return result;
            }
        }
    }

    /// Runs turns and links on this thread, for as long as the load is light.
    fn run_with_links<T>(
        &mut self,
        arrivals: &Arrivals,
        alarm: &mut Alarm,
        load: &mut Load,
        mut turn: impl FnMut() -> Turn<T>,
    ) -> ControlFlow<T> {
        self.shift = None;
        let mut due = None;
        // The runtime runs the links, and looks at their sockets, between any two polls of this.
        let ended = self.runtime.block_on(poll_fn(|context| {
            if due.take().is_some_and(|due| Instant::now() > due + LATE) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            arrivals.wake_on_arrival(context.waker());
            let next = match turn() {
                ControlFlow::Break(result) => return Poll::Ready(ControlFlow::Break(result)),
                ControlFlow::Continue(next) => next,
            };
            load.look();
            if !load.is_light {
                return Poll::Ready(ControlFlow::Continue(()));
            }
            alarm.wake_by(context, next);
            due = Some(next);
            Poll::Pending
        }));
        self.hand_over();
        ended
    }

    fn hand_over(&mut self) {
        let (shift, end) = oneshot::channel();
        self.shifts.send(end).expect("the thread ends only once this is dropped");
        self.shift = Some(shift);
    }
}

/// How much of a processor the core thread uses.
struct Load {
    is_light: bool,
    /// When the window began, and the thread's CPU time then.
    window: (Instant, Duration),
    calm_windows: u32,
}

impl Load {
    fn new(now: Instant, used: Duration) -> Self {
        Self { is_light: false, window: (now, used), calm_windows: 0 }
    }

    fn look(&mut self) {
        let now = Instant::now();
        if now >= self.window.0 + WINDOW {
            self.end_window(now, process::thread_cpu_time());
        }
    }

    fn end_window(&mut self, now: Instant, used: Duration) {
        let (began, before) = std::mem::replace(&mut self.window, (now, used));
        let share = used.saturating_sub(before).div_duration_f64(now - began);
        self.calm_windows = if share < CALM.1 { self.calm_windows.saturating_add(1) } else { 0 };
        self.is_light = if self.is_light { share < BUSY } else { self.calm_windows >= CALM.0 };
    }
}

#[cfg(test)]
mod tests {
    use kedge_host::Done;
    use kedge_service::RequestId;

    use super::*;
    use crate::inbox::inbox;

    #[test]
    fn a_core_gives_the_links_up_at_once_and_takes_them_back_only_after_a_calm() {
        let (mut now, mut used) = (Instant::now(), Duration::ZERO);
        let mut load = Load::new(now, used);
        let mut after = |windows, percent: u32| {
            for _ in 0..windows {
                (now, used) = (now + WINDOW, used + WINDOW * percent / 100);
                load.end_window(now, used);
            }
            load.is_light
        };
        let phases = [(9, 10), (1, 10), (20, 50), (1, 70), (20, 30), (9, 10), (1, 10)];
        let expected = [false, true, true, false, false, false, true];
        assert_eq!(phases.map(|(windows, percent)| after(windows, percent)), expected);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn tasks_run_on_the_core_while_it_is_calm_and_go_on_after_it_has_ended() {
        let (mut reactor, (inbox, arrivals)) = (Reactor::start().unwrap(), inbox(1));
        let (handle, (names, named)) = (reactor.handle(), mpsc::channel());
        let _context = handle.enter();
        let spawn = || {
            let (inbox, names) = (inbox.clone(), names.clone());
            handle.spawn(async move {
                names.send(thread::current().id()).unwrap();
                inbox.push_done(Done::abandoned(RequestId(0)));
            });
        };
        reactor.run(&arrivals, |has_time| {
            if arrivals.batch().count() > 0 {
                return ControlFlow::Break(());
            }
            if has_time {
                spawn();
            }
            // Only the task's push can bring the last turn.
            ControlFlow::Continue(Instant::now() + WINDOW * if has_time { 100_000 } else { 1 })
        });
        assert_eq!(named.try_iter().last(), Some(thread::current().id()));
        spawn();
        assert_ne!(named.recv().unwrap(), thread::current().id());
    }
}
