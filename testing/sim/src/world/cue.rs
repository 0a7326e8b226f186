//! The moments that faults lie in wait for.

use kedge_committee::MessageKind;
use kedge_wire::{CatchUp, Message, ToMain, ToShard};

/// A moment at which a fault is likely to hurt: the node has just done this.
#[derive(Clone, Copy, Debug, strum::Display, PartialEq, Eq, PartialOrd, Ord)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Cue {
    Ready,
    Vote,
    Acknowledgement,
    Seal,
    /// It is in the middle of proving a segment, or a whole block.
    Burn,
    /// It has sent a proved segment to the gatherer.
    Segment,
    /// A colleague's segment is on its way to this node.
    Gathering,
    Proof,
    Verdict,
    Candidate,
    MainSignature,
    Anchor,
    Receipts,
    /// Receipts are on their way to this node.
    Delivery,
    Checkpoint,
    Chunk,
    Install,
}

impl Cue {
    pub(crate) const ALL: [Self; 17] = [
        Self::Ready,
        Self::Vote,
        Self::Acknowledgement,
        Self::Seal,
        Self::Burn,
        Self::Segment,
        Self::Gathering,
        Self::Proof,
        Self::Verdict,
        Self::Candidate,
        Self::MainSignature,
        Self::Anchor,
        Self::Receipts,
        Self::Delivery,
        Self::Checkpoint,
        Self::Chunk,
        Self::Install,
    ];

    pub(super) fn of(message: &Message) -> Option<Self> {
        use MessageKind::{AskVote, Vote};
        Some(match message {
            Message::Committee(it) if matches!(it.kind(), AskVote | Vote) => Self::Vote,
            Message::Shard(ToShard::Endorsement { .. }) => Self::Seal,
            Message::Shard(ToShard::Segment { .. } | ToShard::StreamedSegment { .. }) => {
                Self::Segment
            }
            Message::Verifier(_) => Self::Proof,
            Message::Shard(ToShard::Verdict { .. }) => Self::Verdict,
            Message::Main(ToMain::Candidate(_)) => Self::Candidate,
            Message::Main(ToMain::Signature(..)) => Self::MainSignature,
            Message::Shard(ToShard::Anchors(_)) => Self::Anchor,
            Message::Shard(ToShard::Receipts(it)) if !it.bundles.is_empty() => Self::Receipts,
            Message::CatchUp(CatchUp::Chunk { .. }) => Self::Chunk,
            _ => return None,
        })
    }

    /// The cue that the same message gives for the node that it is sent to.
    pub(super) fn for_receiver(self) -> Option<Self> {
        match self {
            Self::Receipts => Some(Self::Delivery),
            Self::Segment => Some(Self::Gathering),
            _ => None,
        }
    }
}
