//! A client's connection of HTTP/2, at a fraction of what a general library spends on a call.
//!
//! The generator shares its cores with what it measures. See journal/decisions/530-a-cheaper-keyed-generator.md.

mod fields;
mod session;
#[cfg(test)]
mod tests;

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
};

pub(super) use self::fields::Origin;
use self::session::{Session, StreamId};
use super::connections::{Lost, Request, Response};

const READ_BYTES: usize = 16 << 10;
/// A connection is ended if so many checks in a row find that it has calls, and has brought nothing.
const SILENT_CHECKS: u32 = 3;

/// Dropping it closes the connection, once its calls have ended.
pub(super) struct Connection(Arc<Mutex<Shared>>);

struct Shared {
    session: Session,
    /// Of the task that owns the socket, while that has nothing to write.
    writer: Option<Waker>,
    /// How often it has been checked since it last brought anything, or had no calls.
    checks: u32,
    dial: Dial,
    /// Set whenever it brings anything. A teller's connections share it.
    has_heard: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Dial {
    UnderWay,
    /// It has given its calls back, and takes no more until it has a socket.
    Late,
    Done,
}

/// A call that has no answer yet. Dropping it cancels the call.
pub(super) struct Pending {
    shared: Arc<Mutex<Shared>>,
    stream: Option<StreamId>,
    answer: oneshot::Receiver<Result<Response, Lost>>,
}

impl Connection {
    /// It takes calls at once, and sends them when `dial` has given it a socket.
    pub(super) fn open<S: AsyncRead + AsyncWrite + Send, E: Send>(
        dial: impl Future<Output = Result<S, E>> + Send + 'static,
        has_heard: Arc<AtomicBool>,
    ) -> Self {
        let shared = Shared {
            session: Session::new(),
            writer: None,
            checks: 0,
            dial: Dial::UnderWay,
            has_heard,
        };
        let shared = Arc::new(Mutex::new(shared));
        let connection = Self(shared.clone());
        tokio::spawn(async move {
            let Ok(socket) = dial.await else { return shared.lock().session.end(Lost::Unsent) };
            shared.lock().note_dialled();
            let (mut socket, mut buffer) = (pin!(socket), vec![0; READ_BYTES]);
            // However it ends, its callers can only try again.
            _ = poll_fn(|context| shared.lock().exchange(context, socket.as_mut(), &mut buffer))
                .await;
            shared.lock().session.end(Lost::Unanswered);
        });
        connection
    }

    /// Whether it will never take another call.
    pub(super) fn is_closing(&self) -> bool {
        self.0.lock().session.is_closing()
    }

    /// Whether it has long been waiting for its socket.
    pub(super) fn is_late(&self) -> bool {
        self.0.lock().dial == Dial::Late
    }

    /// Fails its open calls, and takes no more.
    pub(super) fn abort(&self) {
        self.0.lock().session.end(Lost::Unanswered);
    }

    /// Pings it if it has been silent since the last check, and aborts it if that has lasted.
    pub(super) fn check(&self) {
        let mut shared = self.0.lock();
        let silent_checks = if shared.session.has_calls() { shared.checks } else { 0 };
        shared.checks = silent_checks + u32::from(shared.session.has_calls());
        match silent_checks {
            0 => return,
            // A busy teller is slow to accept, and another dial would only lengthen its line.
            SILENT_CHECKS.. if shared.dial != Dial::Done => {
                shared.dial = Dial::Late;
                shared.session.unsend();
            }
            SILENT_CHECKS.. => shared.session.end(Lost::Unanswered),
            _ => shared.session.ping(),
        }
        shared.wake_writer();
    }

    /// Begins a call, if there is room for one.
    pub(super) fn send(&self, origin: &Origin, request: Request) -> Option<Pending> {
        let mut shared = self.0.lock();
        if shared.dial == Dial::Late {
            return None;
        }
        let (stream, answer) = shared.session.send(origin, request)?;
        shared.wake_writer();
        Some(Pending { shared: self.0.clone(), stream: Some(stream), answer })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.session.close();
        shared.wake_writer();
    }
}

impl Pending {
    pub(super) async fn answer(mut self) -> Result<Response, Lost> {
        let answer = (&mut self.answer).await;
        self.stream = None;
        answer.unwrap_or(Err(Lost::Unanswered))
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(stream) = self.stream {
            let mut shared = self.shared.lock();
            shared.session.cancel(stream);
            shared.wake_writer();
        }
    }
}

impl Shared {
    fn note_dialled(&mut self) {
        (self.dial, self.checks) = (Dial::Done, 0);
    }

    fn wake_writer(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    /// Reads and writes all that it can. It is ready when the connection is over.
    fn exchange(
        &mut self,
        context: &mut Context,
        mut socket: Pin<&mut (impl AsyncRead + AsyncWrite)>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<()>> {
        let mut read = ReadBuf::new(buffer);
        while socket.as_mut().poll_read(context, &mut read)?.is_ready() {
            if read.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.session.receive(read.filled()).ok_or(io::ErrorKind::InvalidData)?;
            self.checks = 0;
            self.has_heard.store(true, Relaxed);
            read.clear();
        }
        if self.session.is_over() {
            return Poll::Ready(Ok(()));
        }
        self.writer = Some(context.waker().clone());
        while !self.session.output.is_empty() {
            match ready!(socket.as_mut().poll_write(context, &self.session.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(self.session.output.drain(..written)),
            }
        }
        ready!(socket.poll_flush(context))?;
        Poll::Pending
    }
}
