//! What the short messages of preloading stand for.
//!
//! The word that a burn has ended is judged, and falsified, as the whole message that its receiver will
//! make of it. So every check of proofs and segments holds for preloaded ones too.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_ledger::{Height, NodeId};
use kedge_proof::Span;
use kedge_wire::{Digest, Message, Preload, Preloading, Rope, ToShard, ToVerifier};

/// The bytes that each node has sent to each other node.
#[derive(Default)]
pub(crate) struct Preloads {
    to_gatherers: BTreeMap<(NodeId, NodeId, Height, Span), Bytes>,
    to_verifiers: BTreeMap<(NodeId, NodeId, Digest), Bytes>,
}

impl Preloads {
    /// Takes any message, and gives the one that it stands for if that is another.
    pub(crate) fn expand(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
    ) -> Option<Message> {
        match message {
            Message::Shard(ToShard::Preloading(Preloading::Begun { height, span, bytes })) => {
                self.to_gatherers.insert((from, to, *height, *span), bytes.clone());
                None
            }
            &Message::Shard(ToShard::Preloading(Preloading::Proved(height, span, share))) => {
                let bytes = self.to_gatherers.get(&(from, to, height, span))?.clone();
                Some(Message::Shard(match share {
                    Some(share) => ToShard::StreamedSegment { height, span, share, bytes },
                    None => ToShard::Segment { height, span, bytes },
                }))
            }
            Message::Preload(Preload::Segment { digest, bytes, .. }) => {
                self.to_verifiers.insert((from, to, *digest), bytes.clone());
                None
            }
            Message::Preload(Preload::Proof { height, envelope, segments }) => {
                let find = |&digest| self.to_verifiers.get(&(from, to, digest)).cloned();
                let parts = [Some(envelope.clone())].into_iter().chain(segments.iter().map(find));
                let proof = Rope(parts.collect::<Option<_>>()?);
                Some(ToVerifier { height: *height, proof }.into())
            }
            _ => None,
        }
    }
}
