//! The client's side of HTTP/2 (RFC 9113), with no I/O: calls and bytes in, bytes and answers out.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::fields::{self, Origin};
use crate::bench::keyed::connections::{Lost, Request, Response};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
/// The largest payload that every peer takes, and that this one does.
const MAX_FRAME: usize = 16_384;
const FIRST_WINDOW: i64 = 65_535;
/// The most calls at once, until the server has given its own limit.
const FIRST_STREAMS: usize = 100;
/// The longest answer, which is also each stream's window. A longer one ends the connection.
const MAX_BODY: u32 = 1 << 26;
/// The connection's window is opened by this much at a time.
const WINDOW_STEP: u32 = 1 << 29;
/// It takes no call while this much is unwritten.
const MAX_OUTPUT: usize = 16 << 20;
const MAX_STREAM_ID: StreamId = (1 << 31) - 1;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;

const END_STREAM: u8 = 0x1;
const ACK: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

const HEADER_TABLE_SIZE: u16 = 1;
const ENABLE_PUSH: u16 = 2;
const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;

const REFUSED_STREAM: u32 = 7;
const CANCEL: u32 = 8;

pub(super) type StreamId = u32;

pub(super) struct Session {
    /// What is to be written.
    pub(super) output: Vec<u8>,
    /// The start of a frame.
    input: Vec<u8>,
    /// The last request's fields, kept for its room.
    block: Vec<u8>,
    streams: FxHashMap<StreamId, Stream>,
    /// The parts of bodies that wait for a window.
    unsent: BTreeMap<StreamId, Vec<u8>>,
    next_stream: StreamId,
    max_streams: Option<usize>,
    /// How much the connection may send, and a new stream.
    window: i64,
    initial_window: i64,
    /// What has come since the connection's window was last opened.
    received: u32,
    is_closing: bool,
}

struct Stream {
    caller: oneshot::Sender<Result<Response, Lost>>,
    status: Option<u16>,
    body: Vec<u8>,
    /// Its window, less the initial one.
    credit: i64,
}

impl Session {
    pub(super) fn new() -> Self {
        let mut output = PREFACE.to_vec();
        let settings = [(HEADER_TABLE_SIZE, 0), (ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, MAX_BODY)];
        let setting =
            |(id, value): (u16, u32)| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat();
        put_frame(&mut output, SETTINGS, 0, 0, &settings.map(setting).concat());
        put_frame(&mut output, WINDOW_UPDATE, 0, 0, &(2 * WINDOW_STEP).to_be_bytes());
        Self {
            output,
            input: Vec::new(),
            block: Vec::new(),
            streams: FxHashMap::default(),
            unsent: BTreeMap::new(),
            next_stream: 1,
            max_streams: None,
            window: FIRST_WINDOW,
            initial_window: FIRST_WINDOW,
            received: 0,
            is_closing: false,
        }
    }

    pub(super) fn is_closing(&self) -> bool {
        self.is_closing
    }

    pub(super) fn is_over(&self) -> bool {
        self.is_closing && self.streams.is_empty()
    }

    /// Takes no more calls.
    pub(super) fn close(&mut self) {
        self.is_closing = true;
    }

    /// Fails every call.
    pub(super) fn end(&mut self, lost: Lost) {
        self.close();
        self.streams.drain().for_each(|(_, stream)| stream.tell(Err(lost)));
    }

    /// Takes back every call. Nothing may have been written yet.
    pub(super) fn unsend(&mut self) {
        let fresh =
            Self { next_stream: self.next_stream, is_closing: self.is_closing, ..Self::new() };
        std::mem::replace(self, fresh).end(Lost::Unsent);
    }

    /// Begins a call, if there is room for one.
    pub(super) fn send(
        &mut self,
        origin: &Origin,
        request: Request,
    ) -> Option<(StreamId, oneshot::Receiver<Result<Response, Lost>>)> {
        let is_full = self.streams.len() >= self.max_streams.unwrap_or(FIRST_STREAMS);
        if self.is_closing || is_full || self.output.len() > MAX_OUTPUT {
            return None;
        }
        let (id, (caller, answer)) = (self.next_stream, oneshot::channel());
        self.next_stream += 2;
        self.is_closing = self.next_stream > MAX_STREAM_ID;
        self.streams.insert(id, Stream { caller, status: None, body: Vec::new(), credit: 0 });

        let body = request.body.unwrap_or_default().as_bytes();
        self.block.clear();
        origin.encode(request, &mut self.block);
        let flags = if body.is_empty() { END_HEADERS | END_STREAM } else { END_HEADERS };
        put_frame(&mut self.output, HEADERS, flags, id, &self.block);
        self.send_body(id, body);
        Some((id, answer))
    }

    /// Whether any call waits for its answer.
    pub(super) fn has_calls(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Asks the server for a sign of life.
    pub(super) fn ping(&mut self) {
        put_frame(&mut self.output, PING, 0, 0, &[0; 8]);
    }

    pub(super) fn cancel(&mut self, id: StreamId) {
        if self.remove(id).is_some() {
            put_frame(&mut self.output, RST_STREAM, 0, id, &CANCEL.to_be_bytes());
        }
    }

    /// Takes what the server has sent. It gives `None` if that breaks the protocol.
    pub(super) fn receive(&mut self, bytes: &[u8]) -> Option<()> {
        let mut input = std::mem::take(&mut self.input);
        input.extend_from_slice(bytes);
        let mut rest = &input[..];
        while let Some((&[a, b, c, kind, flags, ref id @ ..], after)) =
            rest.split_first_chunk::<HEAD_BYTES>()
        {
            let length = u32::from_be_bytes([0, a, b, c]) as usize;
            if length > MAX_FRAME {
                return None;
            }
            let Some((payload, after)) = after.split_at_checked(length) else { break };
            self.handle_frame(kind, flags, number(id)?, payload)?;
            rest = after;
        }
        input.drain(..input.len() - rest.len());
        self.input = input;
        Some(())
    }

    fn handle_frame(&mut self, kind: u8, flags: u8, id: StreamId, payload: &[u8]) -> Option<()> {
        match kind {
            DATA | HEADERS => self.handle_answer(kind, flags, id, payload)?,
            RST_STREAM => {
                let is_refused = number(payload)? == REFUSED_STREAM;
                self.fail(id, if is_refused { Lost::TurnedAway } else { Lost::Unanswered });
            }
            SETTINGS if flags & ACK == 0 => self.handle_settings(payload),
            PING if flags & ACK == 0 => put_frame(&mut self.output, PING, ACK, 0, payload),
            GOAWAY => {
                let last = number(payload)?;
                self.close();
                for id in Vec::from_iter(self.streams.keys().copied().filter(|&id| id > last)) {
                    self.fail(id, Lost::TurnedAway);
                }
            }
            WINDOW_UPDATE => {
                let more = i64::from(number(payload)?);
                match self.streams.get_mut(&id) {
                    Some(stream) => stream.credit += more,
                    None if id == 0 => self.window += more,
                    None => {}
                }
                self.send_unsent();
            }
            _ => {}
        }
        Some(())
    }

    fn handle_answer(&mut self, kind: u8, flags: u8, id: StreamId, payload: &[u8]) -> Option<()> {
        if kind == DATA {
            self.received += payload.len() as u32;
        }
        if self.received >= WINDOW_STEP {
            self.received -= WINDOW_STEP;
            put_frame(&mut self.output, WINDOW_UPDATE, 0, 0, &WINDOW_STEP.to_be_bytes());
        }
        let Some(stream) = self.streams.get_mut(&id) else { return Some(()) };
        let content = unpadded(flags, payload)?;
        if kind == DATA {
            stream.body.extend_from_slice(content);
        } else if stream.status.is_none() {
            let block = content.get(if flags & PRIORITY == 0 { 0 } else { 5 }..)?;
            stream.status = Some(fields::status(block)?).filter(|&status| status >= 200);
        }
        if stream.body.len() > MAX_BODY as usize {
            return None;
        }
        if flags & END_STREAM != 0 {
            let (status, body) = (stream.status?, std::mem::take(&mut stream.body).into());
            if self.unsent.contains_key(&id) {
                put_frame(&mut self.output, RST_STREAM, 0, id, &CANCEL.to_be_bytes());
            }
            self.remove(id)?.tell(Ok(Response { status, body }));
        }
        Some(())
    }

    fn handle_settings(&mut self, payload: &[u8]) {
        // A server that names no limit has none.
        self.max_streams.get_or_insert(usize::MAX);
        for &[high, low, ref value @ ..] in payload.as_chunks::<6>().0 {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(*value)) {
                (MAX_CONCURRENT_STREAMS, most) => self.max_streams = Some(most as usize),
                (INITIAL_WINDOW_SIZE, size) => self.initial_window = size.into(),
                _ => {}
            }
        }
        put_frame(&mut self.output, SETTINGS, ACK, 0, &[]);
        self.send_unsent();
    }

    fn send_unsent(&mut self) {
        let mut next = 0;
        while self.window > 0
            && let Some((id, body)) = self.unsent.extract_if(next.., |_, _| true).next()
        {
            self.send_body(id, &body);
            next = id + 1;
        }
    }

    fn send_body(&mut self, id: StreamId, mut body: &[u8]) {
        let stream = self.streams.get_mut(&id).expect("a body is dropped with its stream");
        while !body.is_empty() {
            let window = self.window.min(self.initial_window + stream.credit);
            if window <= 0 {
                self.unsent.insert(id, body.to_vec());
                return;
            }
            let (part, rest) = body.split_at(body.len().min(MAX_FRAME).min(window as usize));
            put_frame(
                &mut self.output,
                DATA,
                if rest.is_empty() { END_STREAM } else { 0 },
                id,
                part,
            );
            self.window -= part.len() as i64;
            stream.credit -= part.len() as i64;
            body = rest;
        }
    }

    fn fail(&mut self, id: StreamId, lost: Lost) {
        self.remove(id).into_iter().for_each(|stream| stream.tell(Err(lost)));
    }

    fn remove(&mut self, id: StreamId) -> Option<Stream> {
        self.unsent.remove(&id);
        self.streams.remove(&id)
    }
}

impl Stream {
    fn tell(self, answer: Result<Response, Lost>) {
        // Its caller may have given up.
        _ = self.caller.send(answer);
    }
}

fn put_frame(out: &mut Vec<u8>, kind: u8, flags: u8, stream: StreamId, payload: &[u8]) {
    out.extend_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
    out.extend_from_slice(&[kind, flags]);
    out.extend_from_slice(&stream.to_be_bytes());
    out.extend_from_slice(payload);
}

/// The 31 bits that `bytes` begin with.
fn number(bytes: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.first_chunk()?) & MAX_STREAM_ID)
}

fn unpadded(flags: u8, payload: &[u8]) -> Option<&[u8]> {
    if flags & PADDED == 0 {
        return Some(payload);
    }
    let (&padding, rest) = payload.split_first()?;
    rest.get(..rest.len().checked_sub(padding.into())?)
}
