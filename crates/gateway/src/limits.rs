//! How much callers can make a node hold. Each kind of work has room of its own, so that a flood
//! of one kind starves no other.

use std::{sync::Arc, time::Duration};

use kedge_api::Error;
use kedge_service::{Gauges, Overload, Refusal};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::timeout,
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

/// The refusal for any limit here.
pub(crate) const FULL: Error = Error::Refused(Refusal::Overloaded {
    cause: Overload::Queue,
    retry_after: Duration::from_millis(20),
});

/// The most statuses and operator's instructions unanswered.
const MAX_CONTROL: u32 = 1024;
/// The most submissions outside streams that wait for the checker. A flood of them keeps a stream
/// waiting for a few milliseconds at most.
const MAX_LONE_SUBMISSIONS: u32 = 128;
/// The most messages waiting to be written to one stream.
const STREAM_MESSAGES: usize = 2;

/// A gateway's limits. What exceeds one is refused, with a time to retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The most connections. Further ones wait to be accepted.
    pub connections: u32,
    /// The most open streams of payments or of the feed.
    pub streams: u32,
    /// The most orders and openings unanswered. It must be at least 4,096, the largest batch.
    pub orders: u32,
    /// The most orders unanswered on one stream. It must be at least 4,096 too.
    pub orders_per_stream: u32,
    /// The most receipts being waited for.
    pub deliveries: u32,
    /// The most receipts being waited for on one stream.
    pub deliveries_per_stream: u32,
    /// The most reads unanswered.
    pub reads: u32,
    /// The most snapshots and lists of bundles being sent.
    pub downloads: u32,
    /// The most orders that the `Ledger` service is following for its callers.
    pub forwarded_orders: u32,
    /// The most other calls that the `Ledger` service is working on.
    pub forwarded_calls: u32,
    /// How long a client may leave a stream unread before the stream is closed.
    pub unread_ms: u32,
}

impl Default for Settings {
    /// Room for a second of orders, and several seconds of receipts, at 60,000 a second.
    fn default() -> Self {
        Self {
            connections: 4096,
            streams: 1024,
            orders: 65_536,
            orders_per_stream: 32_768,
            deliveries: 262_144,
            deliveries_per_stream: 65_536,
            reads: 4096,
            downloads: 4,
            forwarded_orders: 131_072,
            forwarded_calls: 1024,
            unread_ms: 10_000,
        }
    }
}

pub(crate) struct Limits {
    pub(crate) settings: Settings,
    pub(crate) streams: Room,
    pub(crate) orders: Room,
    pub(crate) lone_submissions: Room,
    pub(crate) deliveries: Room,
    pub(crate) reads: Room,
    pub(crate) control: Room,
    pub(crate) downloads: Room,
    pub(crate) forwarded_orders: Room,
    pub(crate) forwarded_calls: Room,
}

impl Limits {
    pub(crate) fn new(settings: Settings) -> Self {
        Self {
            settings,
            streams: Room::new(settings.streams),
            orders: Room::new(settings.orders),
            lone_submissions: Room::new(MAX_LONE_SUBMISSIONS),
            deliveries: Room::new(settings.deliveries),
            reads: Room::new(settings.reads),
            control: Room::new(MAX_CONTROL),
            downloads: Room::new(settings.downloads),
            forwarded_orders: Room::new(settings.forwarded_orders),
            forwarded_calls: Room::new(settings.forwarded_calls),
        }
    }

    pub(crate) fn gauge(&self, gauges: &mut Gauges) {
        let settings = &self.settings;
        for (name, room, size) in [
            ("gateway.streams", &self.streams, settings.streams),
            ("gateway.orders", &self.orders, settings.orders),
            ("gateway.deliveries", &self.deliveries, settings.deliveries),
            ("gateway.reads", &self.reads, settings.reads),
            ("gateway.downloads", &self.downloads, settings.downloads),
            ("gateway.forwarded_orders", &self.forwarded_orders, settings.forwarded_orders),
            ("gateway.forwarded_calls", &self.forwarded_calls, settings.forwarded_calls),
        ] {
            gauges.set(name, u64::from(size) - room.0.available_permits() as u64, size.into());
        }
    }

    /// A stream of replies, which takes a place in `room` for as long as its outlet lives.
    pub(crate) fn open<M>(&self, room: &Room) -> Result<(Outlet<M>, Replies<M>), Error> {
        let (sender, receiver) = mpsc::channel(STREAM_MESSAGES);
        let patience = Duration::from_millis(self.settings.unread_ms.into());
        Ok((Outlet { sender, patience, _place: room.take(1)? }, ReceiverStream::new(receiver)))
    }
}

pub(crate) struct Room(Arc<Semaphore>);

impl Room {
    fn new(size: u32) -> Self {
        Self(Arc::new(Semaphore::new(size as usize)))
    }

    /// Takes `count` places, and at least one, until the permit is dropped.
    pub(crate) fn take(&self, count: usize) -> Result<OwnedSemaphorePermit, Error> {
        let count = u32::try_from(count.max(1)).map_err(|_| FULL)?;
        self.0.clone().try_acquire_many_owned(count).map_err(|_| FULL)
    }
}

pub(crate) type Replies<M> = ReceiverStream<Result<M, Status>>;

/// The writing end of a stream of replies.
pub(crate) struct Outlet<M> {
    sender: mpsc::Sender<Result<M, Status>>,
    patience: Duration,
    _place: OwnedSemaphorePermit,
}

/// Why a stream ends before its work is done.
pub(crate) enum Cut {
    /// The client has gone, or has stopped reading.
    Deserted,
    Failed(Status),
}

impl<E: Into<Status>> From<E> for Cut {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl<M> Outlet<M> {
    /// Waits for the client to make room, so a stream that is not read takes on no more work.
    pub(crate) async fn send(&self, message: M) -> Result<(), Cut> {
        let sent = timeout(self.patience, self.sender.send(Ok(message))).await;
        sent.ok().and_then(Result::ok).ok_or(Cut::Deserted)
    }

    /// Does `work` for as long as the client is there, and ends the stream as it ended.
    pub(crate) async fn serve(&self, work: impl Future<Output = Result<(), Cut>>) {
        let status = tokio::select! {
            () = self.sender.closed() => return,
            result = work => match result {
                Ok(()) => return,
                Err(Cut::Deserted) => Status::aborted("the stream was left unread for too long"),
                Err(Cut::Failed(status)) => status,
            },
        };
        // A stream that merely closed would look complete. With its work dropped it holds only its
        // place, until the client reads on or goes.
        let _ = self.sender.send(Err(status)).await;
    }
}
