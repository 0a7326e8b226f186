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
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{Receiver, Sender, channel},
    },
    time::Instant,
};

use crossbeam_utils::sync::{Parker, Unparker};
use kedge_gateway::Call;
use kedge_host::{Done, Event};
use kedge_service::Request;
use kedge_wire::Traffic;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::links::TRAFFIC;

/// The most that a batch takes from one queue.
const BATCH_SHARE: usize = 256;
/// This many orders under one signature count as one call. Were all that a custodian has sent taken
/// in one batch, it would go through every later step together, while the other steps stood idle.
const ORDERS_LIKE_A_CALL: u64 = 16;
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
    queue_bytes: u32,
    closed: AtomicBool,
    core: Unparker,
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
    parker: Parker,
}

/// An inbox with room for `queue_bytes` of each kind of traffic.
pub(crate) fn inbox(queue_bytes: u32) -> (Arc<Inbox>, Arrivals) {
    let (done, calls) = (channel(), channel());
    let mut arrivals =
        Arrivals { done: done.1, peers: Vec::new(), calls: calls.1, parker: Parker::new() };
    let peers = TRAFFIC.map(|_| {
        let (events, receiver) = channel();
        arrivals.peers.push(receiver);
        PeerQueue { events, room: Arc::new(Semaphore::new(queue_bytes as usize)) }
    });
    let (closed, core) = (AtomicBool::new(false), arrivals.parker.unparker().clone());
    (Arc::new(Inbox { done: done.0, peers, calls: calls.0, queue_bytes, closed, core }), arrivals)
}

impl Inbox {
    /// Waits for room. An event that is larger than the whole queue gets the queue to itself.
    pub(crate) async fn push_from_peer(&self, traffic: Traffic, event: Event, length_bytes: usize) {
        let queue = &self.peers[traffic as usize];
        let charge = (length_bytes + EVENT_BYTES).min(self.queue_bytes as usize) as u32;
        if let Ok(room) = queue.room.clone().acquire_many_owned(charge).await {
            let _ = queue.events.send((event, room));
            self.core.unpark();
        }
    }

    /// What waits in the fullest of the peers' queues.
    pub(crate) fn fullest_bytes(&self) -> u64 {
        let free = self.peers.iter().map(|queue| queue.room.available_permits() as u64).min();
        u64::from(self.queue_bytes) - free.unwrap_or(0)
    }

    pub(crate) fn push_done(&self, done: Done) {
        let _ = self.done.send(done);
        self.core.unpark();
    }

    pub(crate) fn push_calls(&self, calls: Vec<Call>) {
        calls.into_iter().for_each(|call| drop(self.calls.send(call)));
        self.core.unpark();
    }

    /// Asks the core to end.
    pub(crate) fn close(&self) {
        self.closed.store(true, Ordering::Release);
        self.core.unpark();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Acquire)
    }
}

impl Input {
    /// How much of its queue's share it takes up.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Call(Call { request: Request::Submit(input), .. }) => {
                input.as_ref().size().operations.div_ceil(ORDERS_LIKE_A_CALL) as usize
            }
            _ => 1,
        }
    }
}

impl Arrivals {
    /// Up to a share of each queue, the most urgent first.
    pub(crate) fn batch(&self) -> impl Iterator<Item = Input> {
        let done = self.done.try_iter().take(BATCH_SHARE).map(Event::Done);
        let peers = self.peers.iter().flat_map(|queue| queue.try_iter().take(BATCH_SHARE));
        let mut taken = 0;
        let calls = iter::from_fn(move || {
            let call = Input::Call((taken < BATCH_SHARE).then(|| self.calls.try_recv().ok())??);
            taken += call.weight();
            Some(call)
        });
        done.chain(peers.map(|(event, _room)| event)).map(Input::Event).chain(calls)
    }

    /// Sleeps until `deadline`, unless the last batch, whose weight was `taken`, may have left some behind
    /// or more have come since.
    pub(crate) fn wait(&self, taken: usize, deadline: Instant) {
        if taken < BATCH_SHARE {
            self.parker.park_deadline(deadline);
        }
    }

    /// Forgets the results of a host that is gone.
    pub(crate) fn discard_done(&self) {
        self.done.try_iter().for_each(drop);
    }
}
