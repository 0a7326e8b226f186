//! Long runs of bytes that are sent without being copied. A proof can take tens of megabytes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use derive_more::Debug;
use kedge_ledger::Format;

use crate::{Message, Preload, Preloading, ToShard};

/// Bytes in parts that others may share. They are encoded as one run, and decoded as one part.
#[derive(Clone, Debug, Default)]
#[debug("{} bytes", self.len())]
pub struct Rope(pub Vec<Bytes>);

impl Rope {
    /// The number of bytes in all the parts.
    pub fn len(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    /// Whether there are no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// All the bytes in one run. That takes a copy, unless there is just one part.
    pub fn joined(&self) -> Bytes {
        if let [only] = self.0.as_slice() { only.clone() } else { self.0.concat().into() }
    }
}

impl From<Vec<u8>> for Rope {
    fn from(bytes: Vec<u8>) -> Self {
        Self(vec![bytes.into()])
    }
}

impl BorshSerialize for Rope {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.len()).map_err(io::Error::other)?.serialize(writer)?;
        self.0.iter().try_for_each(|part| writer.write_all(part))
    }
}

impl BorshDeserialize for Rope {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(vec![Bytes::deserialize_reader(reader)?]))
    }
}

impl Message {
    /// Appends its encoding to `bytes`, short of any proof or segment that it ends with. That is
    /// given back, to be sent next.
    pub fn encode_head(mut self, bytes: &mut Vec<u8>) -> Rope {
        let tail = match &mut self {
            Self::Verifier(request) => std::mem::take(&mut request.proof),
            Self::Shard(
                ToShard::Segment { bytes, .. }
                | ToShard::StreamedSegment { bytes, .. }
                | ToShard::Preloading(Preloading::Begun { bytes, .. }),
            )
            | Self::Preload(Preload::Segment { bytes, .. }) => Rope(vec![std::mem::take(bytes)]),
            _ => Rope::default(),
        };
        let head = (Self::VERSION, &self);
        bytes.reserve(kedge_ledger::encoded_length(&head) as usize);
        head.serialize(bytes).expect("memory takes any write");
        if let Some(length) = bytes.last_chunk_mut().filter(|_| !tail.is_empty()) {
            *length = (tail.len() as u32).to_le_bytes();
        }
        tail
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Height;
    use kedge_proof::Span;

    use super::*;
    use crate::{Digest, ToVerifier};

    #[test]
    fn a_head_and_its_tail_are_the_encoding_of_their_message() {
        let (height, span) = (Height(7), Span { start: 1, end: 2 });
        let messages: [Message; 6] = [
            ToVerifier { height, proof: Rope(vec!["one".into(), "two".into()]) }.into(),
            ToVerifier { height, proof: Rope::default() }.into(),
            ToShard::Segment { height, span, bytes: "three".into() }.into(),
            ToShard::Preloading(Preloading::Begun { height, span, bytes: "four".into() }).into(),
            Preload::Segment { height, digest: Digest(5), bytes: "five".into() }.into(),
            ToShard::WantEndorsement(height).into(),
        ];
        for message in messages {
            let mut head = Vec::new();
            let tail = message.clone().encode_head(&mut head);
            let whole = [head, tail.joined().into()].concat();
            assert_eq!(whole, message.encode());
            assert_eq!(Message::decode(&whole).unwrap().encode(), whole);
        }
    }
}
