//! The bytes of a teller's **link** to a member: TLS on the client port, with [`PROTOCOL`] for ALPN.
//!
//! Each end writes a **frame** at a time, which is all the messages that it has ready. A message is
//! its [`Kind`] in one byte, an id in eight and a length in four, both little-endian, and its payload.
//!
//! The teller begins with its token, and need not wait for a word back. Each question and submission
//! then gets one reply or failure with the same id, in any order. A failure with the id
//! [`WHOLE_LINK`] ends the link. Nothing is known of a submission that is unanswered when a link ends.

use std::{mem, time::Duration};

use kedge_service::{Cadence, Timing};
use prost::Message;

use crate::{MAX_REQUEST_BYTES, Malformed};

/// What both ends name in the handshake.
pub const PROTOCOL: &[u8] = b"kedge-link/1";
/// The id of messages that are about no one question.
pub const WHOLE_LINK: u64 = 0;
/// A longer reply goes in parts of this length, between which shorter ones pass it.
pub const PART_BYTES: usize = 32 << 10;
/// How long a member keeps a question before it answers that the outcome is unknown.
pub const PATIENCE: Duration = Duration::from_secs(4);

const HEADER_BYTES: usize = 13;

/// What a message's payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Kind {
    /// From the teller: what gRPC's `authorization` would be.
    Token = 1,
    /// From the teller: a [`Question`](crate::proto::Question).
    Question = 2,
    /// From the teller: a [`Submission`](crate::proto::Submission).
    Submission = 3,
    /// From the member: a [`Reply`](crate::proto::Reply).
    Reply = 4,
    /// From the member: a [`Failure`](crate::proto::Failure).
    Failure = 5,
    /// From the member: some of a long reply. Only one is on its way at a time.
    Part = 6,
    /// From the member: the end of that reply.
    LastPart = 7,
    /// From the member: the [`Spans`] of a [`Cadence`]. It also shows that the member is alive.
    Cadence = 8,
    /// From the teller: how many microseconds an answer may be [held](kedge_service::Holding), as a
    /// `UInt32Value`. At first it is none.
    Hold = 9,
    /// From the member, before a reply: the [`Spans`] of its [`Timing`]. This and the later kinds take
    /// level 6.
    Timing = 10,
    /// From the teller: a question for whose answer no other is held.
    LazyQuestion = 11,
    /// From the teller: such a submission.
    LazySubmission = 12,
}

/// A [`Cadence`] or a [`Timing`] on the wire.
#[derive(Clone, Copy, Message)]
pub struct Spans {
    #[prost(uint32, tag = 1)]
    first_us: u32,
    #[prost(uint32, tag = 2)]
    second_us: u32,
    #[prost(uint32, optional, tag = 3)]
    third_us: Option<u32>,
}

impl Spans {
    fn of([first, second]: [Duration; 2], third: Option<Duration>) -> Self {
        let micros = |it: Duration| it.as_micros().try_into().unwrap_or(u32::MAX);
        Self { first_us: micros(first), second_us: micros(second), third_us: third.map(micros) }
    }

    fn both(self) -> [Duration; 2] {
        [self.first_us, self.second_us].map(|it| Duration::from_micros(it.into()))
    }
}

impl From<Cadence> for Spans {
    fn from(cadence: Cadence) -> Self {
        Self::of([cadence.frame_gap, cadence.batch_gap], None)
    }
}

impl From<Spans> for Cadence {
    fn from(spans: Spans) -> Self {
        let [frame_gap, batch_gap] = spans.both();
        Self { frame_gap, batch_gap }
    }
}

impl From<Timing> for Spans {
    fn from(timing: Timing) -> Self {
        Self::of([timing.served, timing.held], timing.until_round)
    }
}

impl From<Spans> for Timing {
    fn from(spans: Spans) -> Self {
        let [served, held] = spans.both();
        let until_round = spans.third_us.map(|it| Duration::from_micros(it.into()));
        Self { served, held, until_round }
    }
}

/// Adds a message of the schema to a frame.
pub fn put(frame: &mut Vec<u8>, kind: Kind, id: u64, message: &impl Message) {
    put_header(frame, kind, id, message.encoded_len());
    message.encode(frame).expect("a vector takes any write");
}

/// Adds a message whose payload is ready.
pub fn put_bytes(frame: &mut Vec<u8>, kind: Kind, id: u64, payload: &[u8]) {
    put_header(frame, kind, id, payload.len());
    frame.extend_from_slice(payload);
}

fn put_header(frame: &mut Vec<u8>, kind: Kind, id: u64, length_bytes: usize) {
    frame.reserve(length_bytes.saturating_add(HEADER_BYTES));
    frame.push(kind as u8);
    frame.extend(id.to_le_bytes());
    frame.extend(u32::try_from(length_bytes).unwrap_or(u32::MAX).to_le_bytes());
}

/// Decodes a payload.
pub fn read<M: Message + Default>(payload: Vec<u8>) -> Result<M, Malformed> {
    M::decode(bytes::Bytes::from(payload)).map_err(|error| Malformed(error.to_string()))
}

/// A whole message.
#[derive(Debug, PartialEq, Eq)]
pub struct Received<T> {
    /// What it is.
    pub kind: Kind,
    /// Which question it is, or answers.
    pub id: u64,
    /// Its payload and the room that was found for that, unless none was.
    pub payload: Option<(Vec<u8>, T)>,
}

/// Puts messages together from bytes, wherever those are cut.
#[derive(Debug)]
pub struct Decoder<T> {
    header: Vec<u8>,
    /// The message whose header has been read, and how many bytes it lacks.
    begun: Option<(Received<T>, usize)>,
}

impl<T> Default for Decoder<T> {
    fn default() -> Self {
        Self { header: Vec::with_capacity(HEADER_BYTES), begun: None }
    }
}

impl<T> Decoder<T> {
    /// Takes bytes from the front of `input` until a message is whole. Before a payload takes memory,
    /// `find_room` is told its length. If that gives nothing, the payload is passed over.
    pub fn decode(
        &mut self,
        input: &mut &[u8],
        find_room: impl FnOnce(usize) -> Option<T>,
    ) -> Result<Option<Received<T>>, Malformed> {
        if self.begun.is_none() {
            self.header.extend(take(input, HEADER_BYTES.saturating_sub(self.header.len())));
            let Some(&[kind, ref id @ .., a, b, c, d]) = self.header.first_chunk::<HEADER_BYTES>()
            else {
                return Ok(None);
            };
            let (id, length_bytes) =
                (u64::from_le_bytes(*id), u32::from_le_bytes([a, b, c, d]) as usize);
            self.header.clear();
            let unknown = || Malformed(format!("no message on a link is of the kind {kind}"));
            let kind = Kind::from_repr(kind).ok_or_else(unknown)?;
            if length_bytes > MAX_REQUEST_BYTES {
                let limit = format!("a message can have at most {MAX_REQUEST_BYTES} bytes");
                return Err(Malformed(limit));
            }
            let payload = find_room(length_bytes).map(|it| (Vec::with_capacity(length_bytes), it));
            self.begun = Some((Received { kind, id, payload }, length_bytes));
        }
        if let Some((message, lacking_bytes)) = &mut self.begun {
            let bytes = take(input, *lacking_bytes);
            *lacking_bytes = lacking_bytes.saturating_sub(bytes.len());
            if let Some((payload, _)) = &mut message.payload {
                payload.extend_from_slice(bytes);
            }
        }
        Ok(self.begun.take_if(|(_, lacking_bytes)| *lacking_bytes == 0).map(|(message, _)| message))
    }
}

fn take<'a>(input: &mut &'a [u8], most_bytes: usize) -> &'a [u8] {
    let whole = mem::take(input);
    let (front, rest) = whole.split_at(most_bytes.min(whole.len()));
    *input = rest;
    front
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_all(chunks: &[&[u8]], most_bytes: usize) -> Result<Vec<Received<()>>, Malformed> {
        let (mut decoder, mut messages) = (Decoder::default(), Vec::new());
        for mut chunk in chunks.iter().copied() {
            while !chunk.is_empty() {
                messages.extend(decoder.decode(&mut chunk, |it| (it <= most_bytes).then_some(()))?);
            }
        }
        Ok(messages)
    }

    #[test]
    fn a_frame_keeps_its_bytes() {
        let mut frame = Vec::new();
        put(&mut frame, Kind::Cadence, WHOLE_LINK, &Spans::from(Cadence::QUICKEST));
        put_bytes(&mut frame, Kind::Part, 258, b"\xff");
        let expected = ["08", "0000000000000000", "06000000", "08a01f10c03e"];
        assert_eq!(hex::encode(frame), expected.concat() + "06020100000000000001000000ff");
    }

    #[test]
    fn a_timing_keeps_its_bytes() {
        let [served, held, until] = [1, 2, 3].map(Duration::from_micros);
        for (until_round, bytes) in [(None, "08011002"), (Some(until), "080110021803")] {
            let timing = Timing { served, held, until_round };
            let encoded = Spans::from(timing).encode_to_vec();
            assert_eq!(hex::encode(&encoded), bytes);
            assert_eq!(read::<Spans>(encoded).ok().map(Timing::from), Some(timing));
        }
    }

    #[test]
    fn a_frame_gives_its_whole_messages_wherever_it_is_cut() {
        let mut frame = Vec::new();
        let payloads: [&[u8]; 3] = [b"short", b"one that finds no room", b""];
        let mut ends = Vec::new();
        for (id, payload) in (1..).zip(payloads) {
            put_bytes(&mut frame, Kind::Question, id, payload);
            ends.push(frame.len());
        }
        let whole = decode_all(&[&frame], 5).unwrap();
        let found = whole.iter().map(|it| it.payload.as_ref().map(|(bytes, ())| &bytes[..]));
        assert!(found.eq([Some(payloads[0]), None, Some(payloads[2])]));
        for cut in 0..frame.len() {
            let (front, back) = frame.split_at(cut);
            assert_eq!(decode_all(&[front, back], 5).unwrap(), whole);
            let count = ends.iter().filter(|&&end| end <= cut).count();
            assert_eq!(decode_all(&[front], 5).unwrap(), whole[..count]);
        }
    }

    #[test]
    fn a_bad_header_is_an_error_before_any_memory_is_taken() {
        let mut long = Vec::new();
        put_header(&mut long, Kind::Question, 1, MAX_REQUEST_BYTES + 1);
        assert!(decode_all(&[&long], usize::MAX).is_err());
        assert!(decode_all(&[b"GET / HTTP/1.1\r\n"], usize::MAX).is_err());
    }
}
