//! Reading and writing one link from one task, so that neither waits for the other.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use kedge_api::link::{Decoder, Received};
use tokio::io::{AsyncBufRead, AsyncWrite};

/// A frame's buffer is kept for the next, unless it has grown past this.
const KEPT_BYTES: usize = 16 << 10;

/// Either end of a [link](kedge_api::link). Each payload holds a `T` for the memory that it takes.
#[derive(Debug)]
pub struct Pipe<S, T> {
    /// The connection.
    pub stream: S,
    frame: Vec<u8>,
    written_bytes: usize,
    is_flushed: bool,
    decoder: Decoder<T>,
}

impl<S: AsyncBufRead + AsyncWrite + Unpin, T> Pipe<S, T> {
    /// One that has read and written nothing.
    pub fn new(stream: S) -> Self {
        let (frame, written_bytes, decoder) = Default::default();
        Self { stream, frame, written_bytes, is_flushed: true, decoder }
    }

    /// Where to put messages. They leave at the next [turn](Self::turn).
    pub fn frame(&mut self) -> &mut Vec<u8> {
        self.is_flushed = false;
        &mut self.frame
    }

    /// How much has been put in frames since all was last written.
    pub fn backlog_bytes(&self) -> usize {
        self.frame.len()
    }

    /// Whether all that was put in frames is written.
    pub fn is_flushed(&self) -> bool {
        self.is_flushed
    }

    /// Reads one message, and nothing after it.
    pub async fn first(
        &mut self,
        find_room: impl Fn(usize) -> Option<T>,
    ) -> io::Result<Received<T>> {
        let mut messages = Vec::new();
        poll_fn(|context| self.poll_read(context, (&mut messages, 1), &find_room)).await?;
        Ok(messages.remove(0))
    }

    /// Waits until all that was put in frames is written, or some `messages` have come. It reads
    /// only if there is a way to `find_room`. Nothing is lost if this is dropped.
    pub async fn turn(
        &mut self,
        messages: &mut Vec<Received<T>>,
        find_room: Option<impl Fn(usize) -> Option<T>>,
    ) -> io::Result<()> {
        poll_fn(|context| {
            if !self.is_flushed && self.poll_write(context)?.is_ready() {
                return Poll::Ready(Ok(()));
            }
            match &find_room {
                Some(find_room) => self.poll_read(context, (messages, usize::MAX), find_room),
                None => Poll::Pending,
            }
        })
        .await
    }

    /// Waits until all that was put in frames is written.
    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_write(context)).await
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.frame.len() {
            let rest = &self.frame[self.written_bytes..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length_bytes => self.written_bytes += length_bytes,
            }
            // A link that is never idle would otherwise keep all that it has written.
            if self.written_bytes > KEPT_BYTES.max(self.frame.len() / 2) {
                self.frame.drain(..std::mem::take(&mut self.written_bytes));
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.frame.clear();
        self.frame.shrink_to(KEPT_BYTES);
        (self.written_bytes, self.is_flushed) = (0, true);
        Poll::Ready(Ok(()))
    }

    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        (messages, most): (&mut Vec<Received<T>>, usize),
        find_room: &impl Fn(usize) -> Option<T>,
    ) -> Poll<io::Result<()>> {
        while messages.is_empty() {
            let mut bytes = ready!(Pin::new(&mut self.stream).poll_fill_buf(context))?;
            let length_bytes = bytes.len();
            if length_bytes == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            while !bytes.is_empty() && messages.len() < most {
                let message = self.decoder.decode(&mut bytes, find_room);
                messages
                    .extend(message.map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))?);
            }
            let taken_bytes = length_bytes - bytes.len();
            Pin::new(&mut self.stream).consume(taken_bytes);
        }
        Poll::Ready(Ok(()))
    }
}
