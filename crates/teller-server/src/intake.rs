//! Reading callers' connections no faster than the processors work off what has been read.
//!
//! Callers' tasks share one queue with the teller's loop and its questions to nodes. If every call
//! were read as it came, a backlog would delay each step of each payment until all timed out and
//! came again. So connections take turns at a ration of bytes, which is renewed only once the queue
//! has been gone through. A backlog waits in the sockets, where it costs nothing to throw away.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::{Notify, Semaphore},
    task::spawn_blocking,
    time::Instant,
};

/// The least and the most bytes in a ration. A small call takes 150 or more.
const RATION_BYTES: (usize, usize) = (16 << 10, 1 << 20);
/// A ration doubles if the queue was shorter than the first, and shrinks if longer than the second.
const QUEUE: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(100));
/// The most that one connection reads in its turn.
const TURN_BYTES: usize = 16 << 10;
/// What a new connection counts as.
const CONNECTION_BYTES: usize = 1024;
/// Reads give way once connections have waited for turns without a break for this long.
const BEHIND: Duration = Duration::from_millis(100);
/// A connection is given up if what lay in its socket is still unread after this long, although so
/// many calls have been read from it. One large body is therefore never given up.
const STALE: (Duration, u32) = (Duration::from_secs(3), 16);

/// The ration that all connections share.
pub(crate) struct Intake {
    bytes: Semaphore,
    is_wanted: Notify,
}

impl Intake {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { bytes: Semaphore::new(RATION_BYTES.0), is_wanted: Notify::new() })
    }

    /// Renews the ration for ever, and tells whether callers are kept waiting.
    pub(crate) async fn renew(self: Arc<Self>, set_behind: impl Fn(bool)) {
        let mut ration = RATION_BYTES.0;
        loop {
            self.is_wanted.notified().await;
            let wanted_at = Instant::now();
            while self.bytes.available_permits() == 0 {
                let queued_at = Instant::now();
                // Only a task that is woken from outside the runtime goes to the end of its queue.
                _ = spawn_blocking(|| ()).await;
                ration = next_ration(ration, queued_at.elapsed());
                self.bytes.add_permits(ration);
                set_behind(wanted_at.elapsed() >= BEHIND);
            }
            set_behind(false);
        }
    }

    /// Waits until another connection may be accepted.
    pub(crate) async fn admit_connection(self: &Arc<Self>) {
        self.clone().pay(CONNECTION_BYTES).await;
    }

    async fn pay(self: Arc<Self>, bytes: usize) {
        let mut permits = std::pin::pin!(self.bytes.acquire_many(bytes as u32));
        let paid = std::future::poll_fn(|context| {
            let poll = permits.as_mut().poll(context);
            if poll.is_pending() {
                self.is_wanted.notify_one();
            }
            poll
        });
        paid.await.expect("it is never closed").forget();
    }
}

fn next_ration(ration: usize, queue: Duration) -> usize {
    let next = if queue < QUEUE.0 {
        ration * 2
    } else if queue > QUEUE.1 {
        ration / queue.as_millis().div_ceil(QUEUE.1.as_millis()) as usize
    } else {
        ration
    };
    next.clamp(RATION_BYTES.0, RATION_BYTES.1)
}

/// What a connection's socket and its server know together.
#[derive(Default)]
pub(crate) struct Backlog {
    /// Those read since the socket's last [`Mark`].
    calls: AtomicU32,
    is_stale: Notify,
}

impl Backlog {
    pub(crate) fn count_call(&self) {
        self.calls.fetch_add(1, Relaxed);
    }

    /// Ends once nothing more will be read.
    pub(crate) async fn until_stale(&self) {
        self.is_stale.notified().await;
    }
}

/// What is left of the bytes that lay in a socket at one time.
struct Mark {
    at: Instant,
    unread_bytes: u64,
}

/// A caller's socket, which pays for each read before it makes the next.
pub(crate) struct Paced {
    socket: TcpStream,
    intake: Arc<Intake>,
    backlog: Arc<Backlog>,
    debt: Option<BoxFuture<'static, ()>>,
    mark: Option<Mark>,
}

impl Paced {
    pub(crate) fn new(socket: TcpStream, intake: Arc<Intake>, backlog: Arc<Backlog>) -> Self {
        Self { socket, intake, backlog, debt: None, mark: None }
    }

    fn is_stale(&self) -> bool {
        self.mark.as_ref().is_some_and(|mark| mark.at.elapsed() >= STALE.0)
            && self.backlog.calls.load(Relaxed) >= STALE.1
    }

    fn charge(&mut self, bytes: usize) -> io::Result<()> {
        self.mark.take_if(|mark| {
            mark.unread_bytes = mark.unread_bytes.saturating_sub(bytes as u64);
            mark.unread_bytes == 0
        });
        if let Ok(permits) = self.intake.bytes.try_acquire_many(bytes as u32) {
            permits.forget();
            return Ok(());
        }
        self.debt = Some(self.intake.clone().pay(bytes).boxed());
        if self.mark.is_none() {
            let unread_bytes = rustix::io::ioctl_fionread(&self.socket)?;
            self.mark = (unread_bytes > 0).then(|| Mark { at: Instant::now(), unread_bytes });
            self.backlog.calls.store(0, Relaxed);
        }
        Ok(())
    }
}

impl AsyncRead for Paced {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(debt) = &mut self.debt {
            ready!(debt.poll_unpin(context));
            self.debt = None;
        }
        if self.is_stale() {
            self.backlog.is_stale.notify_one();
            return Poll::Pending;
        }
        let room = buffer.remaining().min(TURN_BYTES);
        let mut turn = ReadBuf::new(buffer.initialize_unfilled_to(room));
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut turn))?;
        let bytes = turn.filled().len();
        buffer.advance(bytes);
        Poll::Ready(self.charge(bytes))
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
#[path = "intake_tests.rs"]
mod tests;
