//! The reading end of a payer's stream of requests.
//!
//! Each frame is copied into pages as soon as it comes, and its token is charged for those. The window
//! opens only as the handler takes messages, so a sender is still held back by not being read.

use std::{collections::VecDeque, sync::Arc};

use axum::body::Bytes;
use h2::{FlowControl, RecvStream};
use kedge_api::{Error, MAX_REQUEST_BYTES, Scope};
use parking_lot::Mutex;
use prost::Message;
use tokio::{sync::Notify, task::AbortHandle};
use tonic::{Request, Status, Streaming};

use crate::{
    meter::{PAGE_BYTES, Pages},
    tokens::{Caller, Reach},
};

/// A gRPC message begins with whether it is compressed, and then its length.
pub(crate) const PREFIX_BYTES: usize = 5;

/// The requests of one stream. The gRPC library's own would keep a buffer for the longest that was
/// ever announced.
#[derive(Clone)]
pub(crate) struct Inlet {
    shared: Arc<Shared>,
    _copying: Arc<Copying>,
}

struct Shared {
    queue: Mutex<Queue>,
    changed: Notify,
}

struct Copying(AbortHandle);

struct Queue {
    pages: VecDeque<(VecDeque<u8>, Option<Pages>)>,
    length_bytes: usize,
    window: FlowControl,
    /// How much of the queue's front the window has been opened for.
    released_bytes: usize,
    /// That of the first message, once its prefix has been taken.
    announced_bytes: Option<usize>,
    end: Option<Result<(), Status>>,
}

impl Inlet {
    pub(crate) fn open(caller: Arc<Caller>, mut frames: RecvStream) -> Self {
        let queue = Queue {
            pages: VecDeque::new(),
            length_bytes: 0,
            window: frames.flow_control().clone(),
            released_bytes: 0,
            announced_bytes: None,
            end: None,
        };
        let shared = Arc::new(Shared { queue: Mutex::new(queue), changed: Notify::new() });
        let copying = tokio::spawn(shared.clone().copy(caller, frames));
        Self { shared, _copying: Arc::new(Copying(copying.abort_handle())) }
    }

    /// Takes a stream's call apart. Only a token that can pay is given an inlet.
    pub(crate) fn of<M>(
        mut request: Request<Streaming<M>>,
        needed: Reach,
    ) -> Result<(Arc<Caller>, Self), Error> {
        let inlet = request.extensions_mut().remove();
        let (caller, _) = Caller::of(request, needed)?;
        caller.may(Scope::Pay)?;
        Ok((caller, inlet.ok_or(Error::Unknown)?))
    }

    /// The next message, or `None` once the sender has ended the stream. Nothing is lost if this is dropped.
    pub(crate) async fn message<M: Message + Default>(&self) -> Result<Option<M>, Status> {
        // Other tasks get their turns, however many messages are waiting.
        tokio::task::consume_budget().await;
        loop {
            let (message, end) = {
                let mut queue = self.shared.queue.lock();
                (queue.take_message()?, queue.end.clone().map(|end| (end, queue.is_empty())))
            };
            match (message, end) {
                (Some(bytes), _) => {
                    return M::decode(bytes)
                        .map(Some)
                        .map_err(|it| Status::internal(it.to_string()));
                }
                (None, Some((Ok(()), false))) => {
                    return Err(Status::internal("the stream ended within a message"));
                }
                (None, Some((end, _))) => return end.map(|()| None),
                (None, None) => self.shared.changed.notified().await,
            }
        }
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// A stream outlives its handler while its last replies wait, and its connection's other calls need the window.
impl Drop for Queue {
    fn drop(&mut self) {
        let unread_bytes = self.window.used_capacity();
        let _ = self.window.release_capacity(unread_bytes);
    }
}

impl Shared {
    async fn copy(self: Arc<Self>, caller: Arc<Caller>, mut frames: RecvStream) {
        let copy = async {
            while let Some(frame) = frames.data().await {
                // Earlier requests may have had their effect, so a want of pages is no refusal.
                self.queue.lock().push(&caller, &frame?).map_err(|_| Error::Unknown)?;
                self.changed.notify_one();
            }
            Ok(())
        };
        let end = copy.await;
        self.queue.lock().finish(end);
        self.changed.notify_one();
    }
}

impl Queue {
    fn push(&mut self, caller: &Caller, mut bytes: &[u8]) -> Result<(), Error> {
        while !bytes.is_empty() {
            let Some((page, _)) = self.pages.back_mut().filter(|it| it.0.len() < PAGE_BYTES) else {
                // The call's own page covers the first, so a stream that keeps up needs no other.
                let needs_lease = self.pages.iter().any(|(_, lease)| lease.is_none());
                let lease = needs_lease.then(|| caller.take_pages(1)).transpose()?;
                self.pages.push_back((VecDeque::with_capacity(PAGE_BYTES), lease));
                continue;
            };
            let (part, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - page.len()));
            page.extend(part);
            (self.length_bytes, bytes) = (self.length_bytes + part.len(), rest);
        }
        Ok(())
    }

    /// A stream that is broken off gives its pages back at once, though its handler may be stuck.
    fn finish(&mut self, end: Result<(), Status>) {
        if end.is_err() {
            self.release(self.length_bytes);
            self.pages.clear();
            (self.length_bytes, self.released_bytes, self.announced_bytes) = (0, 0, None);
        }
        self.end = Some(end);
    }

    fn is_empty(&self) -> bool {
        self.length_bytes == 0 && self.announced_bytes.is_none()
    }

    fn take_message(&mut self) -> Result<Option<Bytes>, Status> {
        let length_bytes = match self.announced_bytes {
            Some(length_bytes) => length_bytes,
            None => match self.take(PREFIX_BYTES) {
                Some(prefix) => announced_length(&prefix)?,
                None => return Ok(None),
            },
        };
        let message = self.take(length_bytes);
        self.announced_bytes = message.is_none().then_some(length_bytes);
        Ok(message.map(Bytes::from))
    }

    /// The window opens even if they have not all come. Otherwise the halves of a few streams'
    /// messages could fill their connection's window, and none would ever be whole.
    fn take(&mut self, length_bytes: usize) -> Option<Vec<u8>> {
        self.release(length_bytes.min(self.length_bytes));
        self.length_bytes = self.length_bytes.checked_sub(length_bytes)?;
        self.released_bytes -= length_bytes;
        let mut bytes = Vec::with_capacity(length_bytes);
        while let Some((page, _)) = self.pages.front_mut().filter(|_| bytes.len() < length_bytes) {
            let count = page.len().min(length_bytes - bytes.len());
            let (front, back) = page.as_slices();
            let front = &front[..count.min(front.len())];
            bytes.extend_from_slice(front);
            bytes.extend_from_slice(&back[..count - front.len()]);
            page.drain(..count);
            self.pages.pop_front_if(|(page, _)| page.is_empty());
        }
        Some(bytes)
    }

    /// Opens the window for the first `length_bytes` of the queue.
    fn release(&mut self, length_bytes: usize) {
        if length_bytes > self.released_bytes {
            // It fails only for a stream that has gone.
            let _ = self.window.release_capacity(length_bytes - self.released_bytes);
            self.released_bytes = length_bytes;
        }
    }
}

fn announced_length(prefix: &[u8]) -> Result<usize, Status> {
    let &[0, a, b, c, d] = prefix else {
        return Err(Status::internal("messages must not be compressed"));
    };
    let length_bytes = u32::from_be_bytes([a, b, c, d]) as usize;
    if length_bytes > MAX_REQUEST_BYTES {
        let limit = format!("a message can have at most {MAX_REQUEST_BYTES} bytes");
        return Err(Status::out_of_range(limit));
    }
    Ok(length_bytes)
}
