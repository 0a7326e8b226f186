//! Lets the core write small messages to a colleague itself, and so wake no other thread.
//!
//! A link's task lends out its connection whenever its queue is empty. It takes the connection back
//! for a message that had to be queued, or when the socket would not take all that the core wrote.

use std::io;

use futures_util::FutureExt;
use kedge_wire::Message;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Notify,
};

use super::connection::write_frame;

/// The most that the core encodes and encrypts for one link at a time. Beyond this, the work is worth
/// a thread's waking, and the core's time is what limits a shard.
pub(super) const MOST_BYTES: usize = 16 << 10;

/// The writing half of a connection.
pub(super) type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// What the core and the link's task share. The task holds the lock only to move the connection.
#[derive(Default)]
pub(super) struct Loan {
    lent: Mutex<Option<Lent>>,
    stuck: Notify,
}

/// A connection, and what the core has left undone on it.
pub(super) struct Lent {
    pub(super) writer: Writer,
    /// These bytes go before any others.
    pub(super) unsent: Vec<u8>,
    /// A socket tells its error only once, so the task could not find it out for itself.
    pub(super) failure: Option<io::Error>,
}

impl Loan {
    /// Takes `message` for the next [`Loan::flush`], if the connection is lent and the message fits.
    pub(super) fn offer(&self, message: &Message, length_bytes: u32) -> bool {
        let fits = |lent: &&mut Lent| lent.unsent.len() + length_bytes as usize <= MOST_BYTES;
        let mut lent = self.lent.lock();
        let Some(lent) = lent.as_mut().filter(fits) else { return false };
        write_frame(&mut lent.unsent, message, length_bytes);
        true
    }

    /// Writes as much as the socket takes without waiting, and gives the number of bytes.
    pub(super) fn flush(&self) -> usize {
        let mut lent = self.lent.lock();
        let is_due = |lent: &&mut Lent| !lent.unsent.is_empty() && lent.failure.is_none();
        let Some(Lent { writer, unsent, failure }) = lent.as_mut().filter(is_due) else { return 0 };
        let mut rest = &unsent[..];
        let write = async {
            writer.write_all_buf(&mut rest).await?;
            writer.flush().await
        };
        let result = write.now_or_never();
        if !matches!(result, Some(Ok(()))) {
            *failure = result.and_then(Result::err);
            self.stuck.notify_one();
        }
        let written = unsent.len() - rest.len();
        unsent.drain(..written);
        written
    }

    pub(super) fn lend(&self, writer: Writer) {
        *self.lent.lock() = Some(Lent { writer, unsent: Vec::new(), failure: None });
    }

    /// Waits until the core has left something for the task to finish.
    pub(super) async fn stuck(&self) {
        self.stuck.notified().await;
    }

    pub(super) fn recall(&self) -> Option<Lent> {
        self.lent.lock().take()
    }
}
