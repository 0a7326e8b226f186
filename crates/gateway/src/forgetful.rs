//! Keeping an HTTP/2 connection from remembering headers.
//!
//! A remembered path keeps the whole buffer that it came in, so a table of 4 KiB can cost megabytes.
//! A node therefore allows no table. The library leaves it to the client to say that it has emptied
//! the table that every connection begins with, so that is said here in the client's stead.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, ReadBuf};

/// How far into a connection headers may come before the client has acknowledged the node's settings.
/// Until then it may send only 64 KiB of bodies.
const EARLY_BYTES: usize = 128 << 10;
const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const CONTINUATION: u8 = 9;
const ACKNOWLEDGES: u8 = 1;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;
/// At the start of a block of headers, it sets the table's size to nothing.
const EMPTY_THE_TABLE: u8 = 0x20;

/// What a client sends, with its table emptied as soon as it knows that it may have none.
pub(crate) struct Forgetful<R> {
    reader: R,
    /// The start of a frame, which is gathered and then given on.
    head: Vec<u8>,
    is_head_whole: bool,
    /// How much is to be given on as it is, before the next frame.
    rest_bytes: usize,
    read_bytes: usize,
    is_acknowledged: bool,
    is_emptied: bool,
}

#[expect(clippy::arithmetic_side_effects, reason = "a frame's length has 24 bits")]
impl<R: AsyncRead + Unpin> Forgetful<R> {
    pub(crate) fn new(reader: R) -> Self {
        Self {
            reader,
            head: Vec::new(),
            is_head_whole: false,
            rest_bytes: PREFACE_BYTES,
            read_bytes: 0,
            is_acknowledged: false,
            is_emptied: false,
        }
    }

    /// How much of a frame comes before its block of headers, as far as can be told yet.
    fn head_bytes(&self) -> usize {
        let [_, _, _, HEADERS, flags, ..] = self.head[..] else { return HEAD_BYTES };
        HEAD_BYTES + usize::from(flags & PADDED != 0) + 5 * usize::from(flags & HAS_PRIORITY != 0)
    }

    fn handle_head(&mut self) -> io::Result<()> {
        let &[a, b, c, kind, flags, ..] = &self.head[..] else { unreachable!("it is whole") };
        let length = u32::from_be_bytes([0, a, b, c]);
        let frame_bytes = HEAD_BYTES + length as usize;
        self.rest_bytes =
            frame_bytes.checked_sub(self.head.len()).ok_or(io::ErrorKind::InvalidData)?;
        self.read_bytes = self.read_bytes.saturating_add(frame_bytes);
        match kind {
            SETTINGS => self.is_acknowledged |= flags & ACKNOWLEDGES != 0,
            HEADERS if self.is_acknowledged => {
                // The library does not read the block of a frame whose priority is wrong.
                self.is_emptied = flags & HAS_PRIORITY == 0;
                self.head[..3].copy_from_slice(&(length + 1).min(0xff_ffff).to_be_bytes()[1..]);
                self.head.push(EMPTY_THE_TABLE);
            }
            HEADERS | CONTINUATION if !self.is_acknowledged && self.read_bytes > EARLY_BYTES => {
                return Err(io::Error::other("it has not acknowledged the settings"));
            }
            _ => {}
        }
        self.is_head_whole = true;
        Ok(())
    }

    /// Reads into `room`, and tells how much has come.
    fn fill(&mut self, context: &mut Context<'_>, room: &mut [u8]) -> Poll<io::Result<usize>> {
        let mut room = ReadBuf::new(room);
        Pin::new(&mut self.reader).poll_read(context, &mut room).map_ok(|()| room.filled().len())
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Forgetful<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while !self.is_head_whole {
            if self.is_emptied {
                return Pin::new(&mut self.reader).poll_read(context, buffer);
            }
            if self.rest_bytes > 0 {
                let room = buffer.initialize_unfilled_to(self.rest_bytes.min(buffer.remaining()));
                let count = ready!(self.fill(context, room))?;
                buffer.advance(count);
                self.rest_bytes -= count;
                return Poll::Ready(Ok(()));
            }
            let room = &mut [0; HEAD_BYTES + 6][self.head.len()..self.head_bytes()];
            match ready!(self.fill(context, room))? {
                0 => return Poll::Ready(Ok(())),
                count => self.head.extend(&room[..count]),
            }
            if self.head.len() == self.head_bytes() {
                self.handle_head()?;
            }
        }
        let count = self.head.len().min(buffer.remaining());
        buffer.put_slice(self.head.drain(..count).as_slice());
        self.is_head_whole = !self.head.is_empty();
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
    }

    #[tokio::test]
    async fn the_table_is_emptied_in_each_block_until_one_that_is_sure_to_be_read() {
        let frames = |mark: &[u8]| {
            let frames = [
                vec![7; PREFACE_BYTES],
                frame(HEADERS, 0, b"early"),
                frame(SETTINGS, ACKNOWLEDGES, b""),
                frame(0, PADDED, b"a body"),
                frame(HEADERS, PADDED | HAS_PRIORITY, &[b"p12345", mark, b"block"].concat()),
                frame(HEADERS, PADDED, &[b"p", mark, b"block"].concat()),
                frame(HEADERS, 0, b"later"),
            ];
            frames.concat()
        };
        for step_bytes in [1, 4, 1000] {
            let ((mut client, node), mut read) = (duplex(step_bytes), Vec::new());
            tokio::spawn(async move { client.write_all(&frames(&[])).await });
            Forgetful::new(node).read_to_end(&mut read).await.unwrap();
            assert_eq!(read, frames(&[EMPTY_THE_TABLE]));
        }
    }
}
