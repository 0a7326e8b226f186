//! The writing end of a stream of replies.
//!
//! A reply is encoded as soon as it is made, and its token is charged for it until it has left.

use std::{
    convert::Infallible,
    marker::PhantomData,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Bytes, HttpBody},
    http::HeaderMap,
};
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use kedge_api::Error;
use parking_lot::Mutex;
use prost::Message;
use tokio::{sync::mpsc, time::timeout};
use tonic::{Code, Response, Status};

use crate::{
    inlet::PREFIX_BYTES,
    meter::Pages,
    room::{Lease, Room},
    tokens::Caller,
};

/// The most messages waiting to be written to one stream.
const STREAM_MESSAGES: usize = 2;

/// The replies, decoded again for a caller in this process. Over gRPC the meter sends the [`Encoded`]
/// that comes with them instead, because the library would keep a buffer for the longest.
pub(crate) type Replies<M> = stream::BoxStream<'static, Result<M, Status>>;

type Item = Result<(Bytes, Option<Pages>), Status>;

/// The body of a stream of replies.
#[derive(Clone)]
pub(crate) struct Encoded(Arc<Mutex<mpsc::Receiver<Item>>>);

/// Where a handler puts its replies.
pub(crate) struct Outlet<M> {
    sender: mpsc::Sender<Item>,
    unread: Weak<Mutex<mpsc::Receiver<Item>>>,
    patience: Duration,
    caller: Arc<Caller>,
    _lease: Lease,
    _message: PhantomData<fn(M)>,
}

/// Why a stream ends before its work is done.
pub(crate) enum Breakoff {
    /// The client has gone, or has stopped reading.
    Deserted,
    Failed(Status),
}

impl<E: Into<Status>> From<E> for Breakoff {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl<M: Message + Default + 'static> Outlet<M> {
    /// A stream of replies, which takes a place in `room` for as long as its outlet lives.
    pub(crate) fn open(
        caller: &Arc<Caller>,
        room: &Room,
    ) -> Result<(Self, Response<Replies<M>>), Error> {
        let (sender, receiver) = mpsc::channel(STREAM_MESSAGES);
        let receiver = Arc::new(Mutex::new(receiver));
        let outlet = Self {
            sender,
            unread: Arc::downgrade(&receiver),
            patience: Duration::from_millis(caller.limits.settings.unread_ms.into()),
            caller: caller.clone(),
            _lease: room.take(&caller.usage.holdings, 1)?,
            _message: PhantomData,
        };
        let encoded = Encoded(receiver.clone());
        let replies = stream::poll_fn(move |context| {
            receiver.lock().poll_recv(context).map(|item| item.and_then(decode))
        });
        let mut response = Response::new(replies.boxed());
        response.extensions_mut().insert(encoded);
        Ok((outlet, response))
    }

    /// Waits for the client to make room, so a stream that is not read takes on no more work.
    pub(crate) async fn send(&self, message: M) -> Result<(), Breakoff> {
        let length_bytes = message.encoded_len();
        let lease = self.charge(length_bytes)?;
        let mut bytes = Vec::with_capacity(length_bytes.saturating_add(PREFIX_BYTES));
        bytes.push(0);
        bytes.extend((length_bytes as u32).to_be_bytes());
        message.encode(&mut bytes).expect("a vector takes any write");
        drop(message);
        let sent = timeout(self.patience, self.sender.send(Ok((bytes.into(), lease)))).await;
        sent.ok().and_then(Result::ok).ok_or(Breakoff::Deserted)
    }

    /// Whether the next [`send`](Self::send) would wait.
    pub(crate) fn is_full(&self) -> bool {
        self.sender.capacity() == 0
    }

    /// Takes pages for what the stream holds. A payer's requests may have had their effect by now, so
    /// a want of pages is then no refusal.
    pub(crate) fn charge(&self, length_bytes: usize) -> Result<Option<Pages>, Error> {
        let lease = self.caller.charge(length_bytes);
        lease.map_err(|error| if self.caller.is_reader() { error } else { Error::Unknown })
    }

    /// Does `work` for as long as the client is there and its token is good, and ends the stream as
    /// it ended.
    pub(crate) async fn serve(&self, work: impl Future<Output = Result<(), Breakoff>>) {
        let end = tokio::select! {
            biased;
            () = self.sender.closed() => return,
            revoked = self.caller.until_revoked() => Err(revoked.into()),
            result = work => result,
        };
        // Short replies that wait to be read are counted only by the lease, so must not outlast that.
        let is_read = !matches!(end, Err(Breakoff::Deserted))
            && timeout(self.patience, self.sender.reserve_many(STREAM_MESSAGES)).await.is_ok();
        if !is_read && let Some(unread) = self.unread.upgrade() {
            let mut unread = unread.lock();
            while unread.try_recv().is_ok() {}
        }
        let _ = self.sender.try_send(Err(match end {
            Ok(()) if is_read => Status::ok(""),
            Err(Breakoff::Failed(status)) => status,
            _ => Status::aborted("the stream was left unread for too long"),
        }));
    }
}

impl HttpBody for Encoded {
    type Data = Bytes;
    type Error = Infallible;

    /// The meter charges for a reply from here on.
    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let item = ready!(self.0.lock().poll_recv(context));
        Poll::Ready(
            item.map(|item| Ok(item.map_or_else(trailers, |(bytes, _lease)| Frame::data(bytes)))),
        )
    }
}

fn decode<M: Message + Default>(item: Item) -> Option<Result<M, Status>> {
    match item {
        Ok((bytes, _lease)) => {
            Some(Ok(M::decode(bytes.slice(PREFIX_BYTES..)).expect("it was encoded here")))
        }
        Err(status) => (status.code() != Code::Ok).then_some(Err(status)),
    }
}

/// Trailers that could not be written say nothing, which no client takes for success.
fn trailers(status: Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    let _ = status.add_header(&mut trailers);
    Frame::trailers(trailers)
}
