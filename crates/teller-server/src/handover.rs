//! How calls reach the teller's loop, and how their answers come back.
//!
//! A serving thread has a [`Clerk`], which swaps one vector each way with the loop in each pass. So
//! no call wakes another thread by itself. Any other caller hands its call over alone.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kedge_teller::{Answers, Call, CallId};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Handle;

/// A thread reads no more calls while the loop has yet to take this many of its tasks.
const MAX_UNTAKEN_TASKS: usize = 4096;
/// An answer that took this long has waited for a block, and comes with thousands of others.
const SLOW: Duration = Duration::from_millis(100);
/// The slow answers that a pass gives out. It gives one more for each call that it has handed over,
/// so that new calls cannot starve them.
const SLICE: usize = 96;

thread_local! {
    static OUTBOX: RefCell<Option<Outbox>> = const { RefCell::new(None) };
}

tokio::task_local! {
    /// Where a caller that is timed adds up its waits.
    pub(crate) static WAITS: Cell<Waits>;
}

/// Where a caller's time went.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waits {
    /// On the way to the loop and back.
    pub(crate) queue: Duration,
    /// In the loop, which waits for the ledger.
    pub(crate) ledger: Duration,
    /// The part of that until a write was acknowledged.
    pub(crate) acknowledged: Option<Duration>,
}

/// Calls from one thread.
#[derive(Debug)]
pub(crate) struct Handover {
    calls: Vec<(Call, Slot)>,
    /// Where their answers go, unless straight to their slots.
    tray: Option<Arc<Tray>>,
}

/// Where a call waits. A clerk fills it on the call's own thread.
type Slot = oneshot::Sender<Answered>;

/// An answer on its way to its slot.
type Parcel = (Slot, Answered);

#[derive(Debug)]
struct Answered {
    answers: Answers,
    taken_at: Instant,
    took: Duration,
}

/// What the loop and one clerk share.
#[derive(Debug, Default)]
struct Tray {
    answers: Mutex<Vec<Parcel>>,
    untaken_tasks: AtomicUsize,
    bell: Arc<Notify>,
}

/// The calls that a thread has made in this pass.
struct Outbox {
    calls: Vec<(Call, Slot)>,
    bell: Arc<Notify>,
}

/// The loop's record of who waits for each call.
#[derive(Default)]
pub(crate) struct Callers {
    /// By [`CallId::position`].
    open: Vec<Option<OpenCall>>,
    /// Each clerk's tray, and the answers that the next flush puts in it.
    trays: Vec<(Arc<Tray>, Vec<Parcel>)>,
    /// When this turn gave its first answer.
    answered_at: Option<Instant>,
}

struct OpenCall {
    slot: Slot,
    tray: Option<usize>,
    taken_at: Instant,
}

/// Hands over the calls of the thread that made it, and gives out their answers.
pub(crate) struct Clerk {
    teller: Handle,
    tray: Arc<Tray>,
    arrived: Vec<Parcel>,
    slow: VecDeque<Parcel>,
}

/// See [`Handle::call`].
pub(crate) async fn call(teller: &Handle, call: Call) -> Answers {
    let ((slot, answered), began) = (oneshot::channel(), Instant::now());
    OUTBOX.with_borrow_mut(|outbox| match outbox {
        Some(Outbox { calls, bell }) => {
            if calls.is_empty() {
                bell.notify_one();
            }
            calls.push((call, slot));
        }
        None => teller.hand_over(Handover { calls: vec![(call, slot)], tray: None }),
    });
    let Answered { answers, took, .. } = answered.await.expect("the loop answers every call");
    _ = WAITS.try_with(|waits| {
        let Waits { queue, ledger, acknowledged } = waits.get();
        let acknowledged = answers.acknowledged_after().map(|it| ledger + it).or(acknowledged);
        let queue = queue + began.elapsed().saturating_sub(took);
        waits.set(Waits { queue, ledger: ledger + took, acknowledged });
    });
    answers
}

impl Handover {
    fn tasks(&self) -> usize {
        self.calls.iter().map(|(call, _)| call.tasks.len()).sum()
    }
}

impl Callers {
    /// Has `open` begin each call.
    pub(crate) fn admit(&mut self, handover: Handover, mut open: impl FnMut(Call) -> CallId) {
        let (tasks, taken_at) = (handover.tasks(), Instant::now());
        let tray = handover.tray.map(|tray| {
            if tray.untaken_tasks.fetch_sub(tasks, Relaxed) >= MAX_UNTAKEN_TASKS {
                tray.bell.notify_one();
            }
            self.trays.iter().position(|it| Arc::ptr_eq(&it.0, &tray)).unwrap_or_else(|| {
                self.trays.push((tray, Vec::new()));
                self.trays.len() - 1
            })
        });
        for (call, slot) in handover.calls {
            let position = open(call).position();
            self.open.resize_with(self.open.len().max(position + 1), || None);
            self.open[position] = Some(OpenCall { slot, tray, taken_at });
        }
    }

    /// A serving thread gets it at the next [flush](Self::flush).
    pub(crate) fn answer(&mut self, id: CallId, answers: Answers) {
        let Some(OpenCall { slot, tray, taken_at }) = self.open[id.position()].take() else {
            return;
        };
        let took = *self.answered_at.get_or_insert_with(Instant::now) - taken_at;
        let answered = Answered { answers, taken_at, took };
        match tray {
            Some(tray) => self.trays[tray].1.push((slot, answered)),
            None => give((slot, answered)),
        }
    }

    /// Ends a turn of the loop.
    pub(crate) fn flush(&mut self) {
        self.answered_at = None;
        for (tray, answers) in self.trays.iter_mut().filter(|it| !it.1.is_empty()) {
            let mut waiting = tray.answers.lock();
            if !waiting.is_empty() {
                waiting.append(answers);
                continue;
            }
            mem::swap(&mut *waiting, answers);
            drop(waiting);
            tray.bell.notify_one();
        }
    }
}

impl Clerk {
    /// Takes over this thread's calls. It rings `bell` when it needs a pass.
    pub(crate) fn new(teller: Handle, bell: Arc<Notify>) -> Self {
        OUTBOX.set(Some(Outbox { calls: Vec::new(), bell: bell.clone() }));
        let tray = Arc::new(Tray { bell, ..Tray::default() });
        Self { teller, tray, arrived: Vec::new(), slow: VecDeque::new() }
    }

    /// Swaps calls for answers, and says how many calls there were.
    pub(crate) fn pass(&mut self) -> usize {
        let count = self.hand_over();
        mem::swap(&mut *self.tray.answers.lock(), &mut self.arrived);
        let earlier = self.slow.len();
        for answer in self.arrived.drain(..) {
            if answer.1.took < SLOW { give(answer) } else { self.slow.push_back(answer) }
        }
        if self.slow.len() > earlier.max(SLICE) {
            self.slow.make_contiguous().sort_by_key(|it| it.1.taken_at);
        }
        self.slow.drain(..self.slow.len().min(SLICE + count)).for_each(give);
        if self.has_more() {
            self.tray.bell.notify_one();
        }
        count
    }

    /// Whether answers are left for the next pass.
    pub(crate) fn has_more(&self) -> bool {
        !self.slow.is_empty()
    }

    /// Whether the loop is too far behind for more calls. The bell rings once it takes some.
    pub(crate) fn is_held_up(&self) -> bool {
        self.tray.untaken_tasks.load(Relaxed) >= MAX_UNTAKEN_TASKS
    }

    fn hand_over(&self) -> usize {
        let take = |outbox: &mut Option<Outbox>| {
            let calls = &mut outbox.as_mut().filter(|it| !it.calls.is_empty())?.calls;
            Some(mem::replace(calls, Vec::with_capacity(calls.len())))
        };
        let Some(mut calls) = OUTBOX.with_borrow_mut(take) else { return 0 };
        // Their callers have hung up already.
        calls.retain(|(_, slot)| !slot.is_closed());
        let (count, handover) = (calls.len(), Handover { calls, tray: Some(self.tray.clone()) });
        self.tray.untaken_tasks.fetch_add(handover.tasks(), Relaxed);
        self.teller.hand_over(handover);
        count
    }
}

/// A caller that has gone needs no answer.
fn give((slot, answered): Parcel) {
    _ = slot.send(answered);
}
