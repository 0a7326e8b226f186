//! The threads of a teller. Each has a runtime of its own, so a connection, its calls and their
//! answers never leave the thread that they came to.

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tokio::{
    runtime,
    sync::{Notify, mpsc, oneshot},
    task::{JoinSet, yield_now},
};

use super::{
    connection::{Arrival, Door},
    cork,
};
use crate::{handover::Clerk, http::App, intake::Intake};

/// The most new connections that wait for one thread, which takes them all in one turn.
const MAX_ARRIVALS: usize = 32;
/// One that is behind takes only this many, since each costs as much as dozens of calls.
const FEW_ARRIVALS: usize = 8;
/// A thread is behind while its connections wait this long to be read.
const BEHIND: Duration = Duration::from_millis(100);
/// A busy thread wakes at most this often, since waking costs more than a call does.
const TICK: Duration = Duration::from_millis(1);
/// A thread is busy if it has had this many calls in this time.
const BUSY: (usize, Duration) = (32, Duration::from_millis(16));

thread_local! {
    static IS_BUSY: Cell<bool> = const { Cell::new(false) };
    static WOKE_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// A thread that runs tasks until this is dropped.
pub(super) struct Thread {
    pub(super) runtime: runtime::Handle,
    _stop: oneshot::Sender<()>,
}

/// A thread that serves connections.
pub(super) struct Serving {
    thread: Thread,
    pub(super) arrivals: mpsc::Sender<Arrival>,
    pub(super) connections: Arc<AtomicUsize>,
    pub(super) is_behind: Arc<AtomicBool>,
}

/// Has this thread, if it is a teller's own, wake only once a [`TICK`] while it `is_busy`.
pub(crate) fn set_busy(is_busy: bool) {
    IS_BUSY.set(is_busy);
}

impl Thread {
    pub(super) fn start(name: String) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_unpark(|| WOKE_AT.set(Instant::now()))
            .on_thread_park(|| {
                if IS_BUSY.get() {
                    thread::sleep(TICK.saturating_sub(WOKE_AT.get().elapsed()));
                }
            })
            .build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name(name).spawn(move || runtime.block_on(stopped))?;
        Ok(Self { runtime: handle, _stop: stop })
    }
}

impl Serving {
    /// Its work is added to `tasks`, and ends only in a panic.
    pub(super) fn start(
        (number, threads): (usize, usize),
        door: Door,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let thread = Thread::start(format!("door-{number}"))?;
        let (bell, is_behind) = (Arc::new(Notify::new()), Arc::<AtomicBool>::default());
        let (intake, (arrivals, arrived)) =
            (Intake::new(bell.clone()), mpsc::channel(MAX_ARRIVALS));
        let passes =
            make_passes(door.app.clone(), (intake.clone(), bell), is_behind.clone(), threads);
        tasks.spawn_on(passes, &thread.runtime);
        thread.runtime.spawn(welcome(door, intake, arrived, is_behind.clone()));
        Ok(Self { thread, arrivals, connections: Arc::default(), is_behind })
    }

    /// Gives what keeps its connections going.
    pub(super) fn take_no_more(self) -> Thread {
        self.thread
    }
}

/// New connections take one turn together, so a thread that is behind spends little on them.
async fn welcome(
    door: Door,
    intake: Arc<Intake>,
    mut arrived: mpsc::Receiver<Arrival>,
    is_behind: Arc<AtomicBool>,
) {
    let (mut place, mut arrivals) = (intake.place(), Vec::new());
    let most = || if is_behind.load(Relaxed) { FEW_ARRIVALS } else { MAX_ARRIVALS };
    while arrived.recv_many(&mut arrivals, most()).await > 0 {
        poll_fn(|context| place.poll_turn(context)).await;
        place.leave();
        for arrival in arrivals.drain(..) {
            tokio::spawn(door.clone().serve(arrival, intake.place()));
        }
    }
}

/// This task goes to the back of the thread's queue each time, so a pass is one trip through that.
async fn make_passes(
    app: Arc<App>,
    (intake, bell): (Arc<Intake>, Arc<Notify>),
    is_behind: Arc<AtomicBool>,
    threads: usize,
) {
    let mut clerk = Clerk::new(app.teller.clone(), bell.clone());
    let (mut calls, mut counted_at) = (0, Instant::now());
    loop {
        bell.notified().await;
        calls += clerk.pass();
        let now = Instant::now();
        let wait = intake.pass(now, !clerk.is_held_up());
        is_behind.store(wait >= BEHIND, Relaxed);
        if now - counted_at >= BUSY.1 {
            IS_BUSY.set(calls >= BUSY.0 && now - counted_at < 2 * BUSY.1);
            cork::review(now - counted_at, threads, app.teller.vitals.is_frugal.load(Relaxed));
            if wait >= BEHIND {
                app.metrics.note_behind(now - counted_at, wait);
            }
            (calls, counted_at) = (0, now);
        }
        // It looks at the sockets too, which an idle thread is about to do anyway.
        if !wait.is_zero() || clerk.has_more() {
            yield_now().await;
        }
    }
}
