//! Keeping the HTTP/2 library from remembering headers.
//!
//! A path that it remembers keeps the whole buffer that it came in, so a table of 4 KiB can cost megabytes.
//! A node therefore asks for no table. But a client may use one until it has heard so, and some go on
//! regardless. So copies are remembered here, and the library is given each header in full.

mod table;
#[cfg(test)]
mod tests;

use std::{
    io::{self, ErrorKind::InvalidData},
    mem,
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::body::Bytes;
use tokio::{
    io::{AsyncRead, ReadBuf},
    task::coop,
};

use self::table::{EMPTY_THE_TABLE, MAX_BLOCK_BYTES, Table};

const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
/// The longest payload that the library takes in one frame.
const PAYLOAD_BYTES: usize = 16_384;
const PRIORITY_BYTES: usize = 5;
/// Giving on this much of spelled headers counts against the task's turn as one read of a socket does.
const STEP_BYTES: usize = 1024;

const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;

const ACKNOWLEDGES: u8 = 1;
const ENDS_STREAM: u8 = 1;
const ENDS_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;

/// What a client sends, with nothing in its headers that is to be remembered or recalled.
pub(crate) struct Forgetful<R> {
    reader: R,
    /// As much as has come of a frame's head, or of a whole frame of headers.
    frame: Vec<u8>,
    /// Headers whose last frame has yet to come.
    block: Option<Block>,
    /// What is to be given on next.
    output: Bytes,
    /// How much is then to be given on as it is, before the next frame.
    rest_bytes: usize,
    table: Table,
    is_acknowledged: bool,
    /// Whether the library has no table and can be given none, so that all may pass as it is.
    is_emptied: bool,
}

#[derive(Clone, Copy)]
struct Head {
    payload_bytes: usize,
    kind: u8,
    flags: u8,
    stream: [u8; 4],
}

struct Block {
    first: Head,
    fields: Vec<u8>,
    /// With the frames' heads, so that empty frames cannot go on for ever.
    received_bytes: usize,
}

impl<R: AsyncRead + Unpin> AsyncRead for Forgetful<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.output.is_empty() {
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
            let mut room = [0; 1024];
            let wanted = self.missing_bytes().min(room.len());
            match ready!(self.fill(context, &mut room[..wanted]))? {
                0 => return Poll::Ready(Ok(())),
                count => self.frame.extend(&room[..count]),
            }
            self.handle_frame()?;
        }
        // One read can recall megabytes, and the library decodes all that it is given without a rest.
        if self.output.len() > STEP_BYTES {
            ready!(coop::poll_proceed(context)).made_progress();
        }
        let count = self.output.len().min(buffer.remaining()).min(STEP_BYTES);
        buffer.put_slice(&self.output.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl<R: AsyncRead + Unpin> Forgetful<R> {
    pub(crate) fn new(reader: R) -> Self {
        Self {
            reader,
            frame: Vec::new(),
            block: None,
            output: Bytes::new(),
            rest_bytes: PREFACE_BYTES,
            table: Table::default(),
            is_acknowledged: false,
            is_emptied: false,
        }
    }

    /// Reads into `room`, and tells how much has come.
    fn fill(&mut self, context: &mut Context<'_>, room: &mut [u8]) -> Poll<io::Result<usize>> {
        let mut room = ReadBuf::new(room);
        Pin::new(&mut self.reader).poll_read(context, &mut room).map_ok(|()| room.filled().len())
    }

    fn missing_bytes(&self) -> usize {
        HEAD_BYTES + Head::of(&self.frame).map_or(0, |it| it.payload_bytes) - self.frame.len()
    }

    /// Does nothing until enough of the frame has come.
    fn handle_frame(&mut self) -> io::Result<()> {
        let Some(head) = Head::of(&self.frame) else { return Ok(()) };
        let is_continued = self.block.as_ref().map(|it| it.first.stream);
        if is_continued != (head.kind == CONTINUATION).then_some(head.stream)
            // The library would remember its headers before it found that no client may send it.
            || head.kind == PUSH_PROMISE
            || head.payload_bytes > PAYLOAD_BYTES
        {
            return Err(InvalidData.into());
        }
        if !matches!(head.kind, HEADERS | CONTINUATION) {
            self.is_acknowledged |= head.kind == SETTINGS && head.flags & ACKNOWLEDGES != 0;
            (self.output, self.rest_bytes) =
                (mem::take(&mut self.frame).into(), head.payload_bytes);
        } else if self.missing_bytes() == 0 {
            self.handle_headers(head).ok_or(InvalidData)?;
        }
        Ok(())
    }

    fn handle_headers(&mut self, head: Head) -> Option<()> {
        let frame = mem::take(&mut self.frame);
        let new = Block { first: head, fields: Vec::new(), received_bytes: 0 };
        let mut block = self.block.take().unwrap_or(new);
        block.received_bytes += frame.len();
        if block.received_bytes > MAX_BLOCK_BYTES {
            return None;
        }
        block.fields.extend(head.fields_in(&frame[HEAD_BYTES..])?);
        if head.flags & ENDS_HEADERS == 0 {
            self.block = Some(block);
            return Some(());
        }
        let mut fields = self.table.spell_out(&block.fields)?;
        // Before the acknowledgement, the library would let a table grow again.
        if self.is_acknowledged && block.fields.first() == Some(&EMPTY_THE_TABLE) {
            fields.insert(0, EMPTY_THE_TABLE);
            (self.is_emptied, self.table) = (true, Table::default());
        }
        self.output = block.first.frames_for(&fields).into();
        Some(())
    }
}

impl Head {
    fn of(frame: &[u8]) -> Option<Self> {
        let &[a, b, c, kind, flags, stream @ ..] = frame.first_chunk::<HEAD_BYTES>()?;
        let payload_bytes = u32::from_be_bytes([0, a, b, c]) as usize;
        Some(Self { payload_bytes, kind, flags, stream })
    }

    /// A payload without its padding and its priority, for which the library has no use.
    fn fields_in(self, mut payload: &[u8]) -> Option<&[u8]> {
        if self.kind == HEADERS && self.flags & PADDED != 0 {
            let (&padding_bytes, rest) = payload.split_first()?;
            payload = &rest[..rest.len().checked_sub(padding_bytes.into())?];
        }
        let has_priority = self.kind == HEADERS && self.flags & HAS_PRIORITY != 0;
        payload.get(if has_priority { PRIORITY_BYTES } else { 0 }..)
    }

    /// The frames that carry `fields` in place of those that began with this.
    fn frames_for(self, mut fields: &[u8]) -> Vec<u8> {
        let (mut frames, mut kind, mut flags) = (Vec::new(), HEADERS, self.flags & ENDS_STREAM);
        loop {
            let (payload, rest) = fields.split_at(fields.len().min(PAYLOAD_BYTES));
            frames.extend(&(payload.len() as u32).to_be_bytes()[1..]);
            frames.extend([kind, if rest.is_empty() { flags | ENDS_HEADERS } else { flags }]);
            frames.extend(self.stream);
            frames.extend(payload);
            if rest.is_empty() {
                return frames;
            }
            (fields, kind, flags) = (rest, CONTINUATION, 0);
        }
    }
}
