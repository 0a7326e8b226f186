//! What a connection receives, before the HTTP libraries see it.
//!
//! Refusing a call of HTTP/2 costs a quarter as much as serving it, mostly for its compressed headers.
//! So once a connection is late, the frames of all further calls are dropped here, undecoded. The
//! library never hears of those calls, so its GOAWAY tells the caller that they had no effect. The
//! frames of open calls, and of the connection itself, still pass.

use std::{
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::cork::Cork;
use crate::intake::Backlog;

/// How a caller of HTTP/2 begins.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const READ_BYTES: usize = 16 << 10;
const HEAD_BYTES: usize = 9;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;

pub(super) struct Sieve<T> {
    stream: T,
    /// What has been read and let through, and not taken yet.
    passed: BytesMut,
    /// Only HTTP/2 has any.
    frames: Option<Frames>,
    backlog: Arc<Backlog>,
    is_shed: Arc<AtomicBool>,
    cork: Cork,
}

/// Follows the bounds of frames.
struct Frames {
    /// As much of the next frame's head as has come.
    head: Vec<u8>,
    /// What is left of the present frame, and whether that passes.
    rest: (usize, bool),
    /// The last call that has passed.
    last_stream: u32,
}

impl<T: AsyncRead + Unpin> Sieve<T> {
    /// Reads enough to tell which version of HTTP the caller speaks.
    pub(super) async fn open(mut stream: T, backlog: Arc<Backlog>) -> io::Result<Self> {
        let mut first = BytesMut::with_capacity(READ_BYTES / 4);
        while first.len() < PREFACE.len() && PREFACE.starts_with(&first) {
            if stream.read_buf(&mut first).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let frames = first.starts_with(PREFACE).then(Frames::new);
        let (passed, is_shed, cork) = Default::default();
        let mut this = Self { stream, passed, frames, backlog, is_shed, cork };
        this.sift(&first);
        Ok(this)
    }

    pub(super) fn is_http2(&self) -> bool {
        self.frames.is_some()
    }

    /// It is set once calls are being dropped.
    pub(super) fn is_shed(&self) -> Arc<AtomicBool> {
        self.is_shed.clone()
    }

    fn sift(&mut self, bytes: &[u8]) {
        let Some(frames) = &mut self.frames else { return self.passed.extend_from_slice(bytes) };
        // A connection's first call passes, so that a probe or a scrape gets its answer.
        if frames.last_stream > 0 && self.backlog.is_worth_shedding() {
            self.is_shed.store(true, Relaxed);
        }
        frames.sift(bytes, self.is_shed.load(Relaxed), &mut self.passed);
    }
}

impl Frames {
    fn new() -> Self {
        Self { head: Vec::new(), rest: (PREFACE.len(), true), last_stream: 0 }
    }

    fn sift(&mut self, mut bytes: &[u8], is_shed: bool, passed: &mut BytesMut) {
        while !bytes.is_empty() {
            let (left, passes) = self.rest;
            let wanted = if left > 0 { left } else { HEAD_BYTES - self.head.len() };
            let part;
            (part, bytes) = bytes.split_at(wanted.min(bytes.len()));
            if left == 0 {
                self.head.extend_from_slice(part);
                self.judge(is_shed, passed);
                continue;
            }
            self.rest.0 -= part.len();
            if passes {
                passed.extend_from_slice(part);
            }
        }
    }

    /// Decides on a frame, if its head is whole.
    fn judge(&mut self, is_shed: bool, passed: &mut BytesMut) {
        let mut head = &self.head[..];
        if head.len() < HEAD_BYTES {
            return;
        }
        let (length, kind, _flags) = (head.get_uint(3) as usize, head.get_u8(), head.get_u8());
        let stream = head.get_u32() & (u32::MAX >> 1);
        let passes = match kind {
            _ if !is_shed => true,
            // Not even an open call's trailers, which may refer to headers that were dropped.
            HEADERS => false,
            CONTINUATION => self.rest.1,
            _ => stream <= self.last_stream,
        };
        if passes {
            passed.extend_from_slice(&self.head);
        }
        if passes && kind == HEADERS {
            self.last_stream = self.last_stream.max(stream);
        }
        self.rest = (length, passes);
        self.head.clear();
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Sieve<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.passed.is_empty() {
            if !self.is_http2() {
                return Pin::new(&mut self.stream).poll_read(context, buffer);
            }
            let mut space = [MaybeUninit::uninit(); READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut read))?;
            if read.filled().is_empty() {
                break;
            }
            self.sift(read.filled());
        }
        let count = self.passed.len().min(buffer.remaining());
        buffer.put_slice(&self.passed[..count]);
        self.passed.advance(count);
        Poll::Ready(Ok(()))
    }
}

/// It does not take vectors, so the libraries gather small answers into one write.
impl<T: AsyncWrite + Unpin> AsyncWrite for Sieve<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.frames.is_some() {
            ready!(self.cork.poll_open(context, bytes.len()));
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATA: u8 = 0;
    const RESET: u8 = 3;
    const PING: u8 = 6;

    fn frame(kind: u8, stream: u32, length: u8) -> Vec<u8> {
        [&[0, 0, length, kind, 0][..], &stream.to_be_bytes(), &vec![kind; length.into()]].concat()
    }

    #[test]
    fn a_shed_connection_loses_its_new_calls_and_nothing_else_however_it_is_read() {
        let before = [PREFACE.to_vec(), frame(HEADERS, 1, 5), frame(HEADERS, 3, 20)].concat();
        let after = [
            (frame(CONTINUATION, 3, 4), true),
            (frame(HEADERS, 5, 30), false),
            (frame(CONTINUATION, 5, 3), false),
            (frame(DATA, 5, 40), false),
            (frame(DATA, 3, 0), true),
            (frame(PING, 0, 8), true),
            (frame(RESET, 5, 4), false),
            (frame(HEADERS, 1, 7), false),
            (frame(CONTINUATION, 1, 3), false),
            (frame(RESET, 1, 4), true),
        ];
        let kept = after.iter().filter(|it| it.1).flat_map(|it| &it.0);
        let wanted = Vec::from_iter(before.iter().chain(kept).copied());
        let sent = [before.clone(), after.map(|it| it.0).concat()].concat();
        // It may be shed in the middle of the last call that passes.
        for (shed_at, read_bytes) in (before.len() - 20..=before.len()).zip(1..) {
            let (mut frames, mut passed) = (Frames::new(), BytesMut::new());
            for (part, is_shed) in [(&sent[..shed_at], false), (&sent[shed_at..], true)] {
                part.chunks(read_bytes).for_each(|it| frames.sift(it, is_shed, &mut passed));
            }
            assert_eq!(passed, wanted);
        }
    }
}
