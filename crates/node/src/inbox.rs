//! Everything that waits for the core thread.
//!
//! Each source has its own queue, and every batch takes a bounded share of each, so consensus never
//! waits behind a backlog of bulk messages or of clients' calls. A peers' queue is bounded in bytes,
//! and when it is full its connections are not read. The host bounds its own jobs, and the gateway
//! its calls.
//!
//! No lock is held across a hand-over: a prover that lost its processor while holding one would
//! stall the core.

use std::{
    cell::Cell,
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc::{Receiver, Sender, channel},
    },
    task::Waker,
    time::Instant,
};

use crossbeam_utils::sync::{Parker, Unparker};
use futures_util::task::AtomicWaker;
use kedge_gateway::Call;
use kedge_host::{Done, Event};
use kedge_service::Request;
use kedge_wire::{Message, Traffic};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{links::TRAFFIC, naps::Naps};

/// The most that a batch takes from one queue.
const BATCH_SHARE: usize = 256;
/// This many orders under one signature count as one call. Were all that a custodian has sent taken
/// in one batch, it would go through every later step together, while the other steps stood idle.
const ORDERS_LIKE_A_CALL: u64 = 16;
/// The most orders that wait for the core. It takes them as they came, so more are better left in the
/// gateway, where tokens take turns. It is two of the largest batches.
const WAITING_ORDERS: u64 = 8192;
/// What an event is counted as beyond its encoding, so that tiny ones are bounded too.
const EVENT_BYTES: usize = 512;

/// Something for the host.
pub(crate) enum Input {
    Event(Event),
    Call(Call),
}

/// The end that other threads hold. A send fails only once the core has ended, and then is moot.
pub(crate) struct Inbox {
    done: Sender<Done>,
    peers: [PeerQueue; TRAFFIC.len()],
    calls: Sender<Call>,
    /// How many orders have ever been pushed, and how many may be.
    orders_pushed: AtomicU64,
    orders_allowed: AtomicU64,
    queue_bytes: u32,
    closed: AtomicBool,
    core: Core,
    pub(crate) naps: Naps,
}

/// The two ways in which the core may be waiting: as a thread, or as a task among the links.
struct Core {
    thread: Unparker,
    task: Arc<AtomicWaker>,
}

impl Core {
    fn wake(&self) {
        self.thread.unpark();
        self.task.wake();
    }
}

struct PeerQueue {
    events: Sender<(Event, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

/// The core thread's end.
pub(crate) struct Arrivals {
    done: Receiver<Done>,
    peers: Vec<Receiver<(Event, OwnedSemaphorePermit)>>,
    calls: Receiver<Call>,
    orders_taken: Cell<u64>,
    parker: Parker,
    task: Arc<AtomicWaker>,
}

/// An inbox with room for `queue_bytes` of each kind of traffic.
pub(crate) fn inbox(queue_bytes: u32) -> (Arc<Inbox>, Arrivals) {
    let (done, calls) = (channel(), channel());
    let mut arrivals = Arrivals {
        done: done.1,
        peers: Vec::new(),
        calls: calls.1,
        orders_taken: Cell::new(0),
        parker: Parker::new(),
        task: Arc::default(),
    };
    let peers = TRAFFIC.map(|_| {
        let (events, receiver) = channel();
        arrivals.peers.push(receiver);
        PeerQueue { events, room: Arc::new(Semaphore::new(queue_bytes as usize)) }
    });
    let core = Core { thread: arrivals.parker.unparker().clone(), task: arrivals.task.clone() };
    let inbox = Inbox {
        done: done.0,
        peers,
        calls: calls.0,
        orders_pushed: 0.into(),
        orders_allowed: WAITING_ORDERS.into(),
        queue_bytes,
        closed: false.into(),
        core,
        naps: Naps::new(),
    };
    (Arc::new(inbox), arrivals)
}

impl Inbox {
    /// Waits for room. An event that is larger than the whole queue gets the queue to itself.
    pub(crate) async fn push_from_peer(&self, traffic: Traffic, event: Event, length_bytes: usize) {
        let queue = &self.peers[traffic as usize];
        let charge = (length_bytes + EVENT_BYTES).min(self.queue_bytes as usize) as u32;
        if let Ok(room) = queue.room.clone().acquire_many_owned(charge).await {
            let is_patient = matches!(
                &event,
                Event::Message { message: Message::Committee(it), .. } if it.waits_for_a_round()
            );
            let _ = queue.events.send((event, room));
            self.wake(is_patient);
        }
    }

    /// What waits in the fullest of the peers' queues.
    pub(crate) fn fullest_bytes(&self) -> u64 {
        let free = self.peers.iter().map(|queue| queue.room.available_permits() as u64).min();
        u64::from(self.queue_bytes) - free.unwrap_or(0)
    }

    pub(crate) fn push_done(&self, done: Done) {
        let is_patient = done.is_patient();
        let _ = self.done.send(done);
        self.wake(is_patient);
    }

    pub(crate) fn push_calls(&self, calls: Vec<Call>) {
        self.orders_pushed.fetch_add(calls.iter().map(orders_in).sum(), Ordering::Relaxed);
        calls.into_iter().for_each(|call| drop(self.calls.send(call)));
        self.wake(true);
    }

    fn wake(&self, is_patient: bool) {
        if !(is_patient && self.naps.will_wake_soon(Instant::now())) {
            self.core.wake();
        }
    }

    /// How many more orders the host will have room for, once it has taken those that wait.
    pub(crate) fn room(&self) -> u64 {
        let allowed = self.orders_allowed.load(Ordering::Relaxed);
        allowed.saturating_sub(self.orders_pushed.load(Ordering::Relaxed))
    }

    /// The host has handled all that was taken from `arrivals`, and can admit so many more orders.
    pub(crate) fn set_room(&self, arrivals: &Arrivals, orders_left: Option<u64>) {
        let room = orders_left.unwrap_or(u64::MAX).min(WAITING_ORDERS);
        self.orders_allowed.store(arrivals.orders_taken.get() + room, Ordering::Relaxed);
    }

    /// Asks the core to end.
    pub(crate) fn close(&self) {
        self.closed.store(true, Ordering::Release);
        self.core.wake();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Acquire)
    }
}

impl Input {
    /// How much of its queue's share it takes up.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Call(call) => orders_in(call).div_ceil(ORDERS_LIKE_A_CALL).max(1) as usize,
            Self::Event(_) => 1,
        }
    }
}

fn orders_in(call: &Call) -> u64 {
    let Request::Submit(input) = &call.request else { return 0 };
    input.as_ref().weight() as u64
}

impl Arrivals {
    /// Up to a share of each queue, the most urgent first.
    pub(crate) fn batch(&self) -> impl Iterator<Item = Input> {
        let done = self.done.try_iter().take(BATCH_SHARE).map(Event::Done);
        let peers = self.peers.iter().flat_map(|queue| queue.try_iter().take(BATCH_SHARE));
        let mut taken = 0;
        let calls = iter::from_fn(move || {
            let call = (taken < BATCH_SHARE).then(|| self.calls.try_recv().ok())??;
            self.orders_taken.update(|orders| orders + orders_in(&call));
            let call = Input::Call(call);
            taken += call.weight();
            Some(call)
        });
        done.chain(peers.map(|(event, _room)| event)).map(Input::Event).chain(calls)
    }

    /// Sleeps until `deadline`, unless the last batch, whose weight was `taken`, may have left some behind
    /// or more have come since.
    pub(crate) fn wait(&self, taken: usize, deadline: Instant) {
        if !Self::may_have_more(taken) {
            self.parker.park_deadline(deadline);
        }
    }

    /// Whether a batch of this weight may have left some behind.
    pub(crate) fn may_have_more(taken: usize) -> bool {
        taken >= BATCH_SHARE
    }

    /// Has the next arrival wake a task. Call it before taking a batch.
    pub(crate) fn wake_on_arrival(&self, task: &Waker) {
        self.task.register(task);
    }

    /// Forgets the results of a host that is gone.
    pub(crate) fn discard_done(&self) {
        self.done.try_iter().for_each(drop);
    }
}
