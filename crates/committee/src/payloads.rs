//! Taking the payloads out of an append and putting them back, so that they can travel another way,
//! or in fewer bytes.
//!
//! A hash stands in for each. Its checksum would not do, since two payloads can share that.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::checksum::Checksum;
use crate::log::Position;
use crate::message::{Body, BootId, MAX_MESSAGE_BYTES, Message, RaftBody};
use crate::term::Term;

/// The most payloads that wait for their appends, and the most bytes of them besides the newest.
const MAX_KEPT: usize = 512;
const MAX_KEPT_BYTES: usize = 4 << 20;

/// Payloads that have come apart from their appends. The oldest make way for new ones.
#[derive(Default)]
pub struct Payloads {
    kept: VecDeque<(blake3::Hash, Bytes)>,
    bytes: usize,
}

impl Payloads {
    /// Keeps `payload` for a while.
    pub fn keep(&mut self, payload: Bytes) {
        while (self.kept.len() >= MAX_KEPT || self.bytes > MAX_KEPT_BYTES)
            && let Some((_, oldest)) = self.kept.pop_front()
        {
            self.bytes -= oldest.len();
        }
        self.bytes += payload.len();
        self.kept.push_back((blake3::hash(&payload), payload));
    }

    /// Undoes [`Message::without_payloads`], if it has all those payloads.
    pub fn fill(&self, message: &Message) -> Option<Message> {
        let mut whole = message.clone();
        for (_, payload, _) in whole.entries_mut() {
            let (_, found) = self.kept.iter().rfind(|(hash, _)| hash.as_bytes() == &payload[..])?;
            *payload = found.clone();
        }
        Some(whole)
    }
}

impl Message {
    /// The payloads of its entries, if it is an append.
    pub fn payloads(&self) -> impl Iterator<Item = &Bytes> {
        self.entries().iter().map(|(_, payload, _)| payload)
    }

    /// If it is an append: the boot that it is for, its term, and the position that its entries follow.
    pub fn place_of_entries(&self) -> Option<(Option<BootId>, Term, Position)> {
        let Body::Raft(term, RaftBody::Append { previous, .. }) = self.body else { return None };
        Some((self.addressee, term, previous))
    }

    /// The same message, with each payload replaced by its hash.
    pub fn without_payloads(mut self) -> Self {
        for (_, payload, _) in self.entries_mut() {
            *payload = Bytes::copy_from_slice(blake3::hash(payload).as_bytes());
        }
        self
    }

    /// The same message with each payload compressed, if that makes it shorter.
    pub fn packed(&self) -> Option<Self> {
        let mut packed = self.clone();
        for (_, payload, _) in packed.entries_mut() {
            *payload = lz4_flex::compress_prepend_size(payload).into();
        }
        (packed.payload_bytes() < self.payload_bytes()).then_some(packed)
    }

    /// Undoes [`packed`](Self::packed), unless this is not what that gives. Checksums are judged later.
    pub fn unpacked(mut self) -> Option<Self> {
        let mut room = MAX_MESSAGE_BYTES;
        for (_, payload, _) in self.entries_mut() {
            let (length, rest) = lz4_flex::block::uncompressed_size(payload).ok()?;
            room = room.checked_sub(length)?;
            *payload = lz4_flex::decompress(rest, length).ok()?.into();
        }
        Some(self)
    }

    /// The length of all its payloads.
    pub fn payload_bytes(&self) -> usize {
        self.payloads().map(Bytes::len).sum()
    }

    /// Whether the two carry the same payloads, going by their checksums.
    pub fn has_entries_of(&self, other: &Self) -> bool {
        self.entries().iter().map(|it| it.2).eq(other.entries().iter().map(|it| it.2))
    }

    fn entries(&self) -> &[(Term, Bytes, Checksum)] {
        if let Body::Raft(_, RaftBody::Append { entries, .. }) = &self.body { entries } else { &[] }
    }

    fn entries_mut(&mut self) -> &mut [(Term, Bytes, Checksum)] {
        match &mut self.body {
            Body::Raft(_, RaftBody::Append { entries, .. }) => entries,
            _ => &mut [],
        }
    }
}
