//! Every kind of message between nodes.
//!
//! A new message stops [`Kind::of`] from compiling, and a new kind stops the traitor, who must make one.

use kedge_wire::{CatchUp, Gossip, Message, Moving, NewestAnchor, Probe, Reach, ToMain, ToShard};
use strum::{Display, VariantArray};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Kind {
    Committee,
    Proof,
    Endorsement,
    WantEndorsement,
    Prove,
    Pulse,
    Verdict,
    Proved,
    Anchors,
    Pull,
    Receipts,
    Nudge,
    Segment,
    PassOver,
    Offer,
    WantAccounts,
    Accounts,
    Epochs,
    WantHomes,
    Homes,
    Stranded,
    Staged,
    Order,
    Candidate,
    WantAnchors,
    MainSignature,
    Edition,
    Roster,
    Greeting,
    Doubts,
    Try,
    Ping,
    Pong,
    Heard,
    ProbeRequest,
    ProbeReply,
    WantNewestAnchor,
    NewestAnchor,
    ProvisionalAnchor,
    AnchorFromNew,
    WantCheckpoint,
    WantChunk,
    Chunk,
    WantArchive,
    Archive,
    Pruned,
    WantSynced,
    Synced,
    Lacks,
    WantSecured,
    Secured,
    WantLogged,
    Logged,
    LaterEdition,
    Detour,
}

impl Kind {
    pub(crate) fn of(message: &Message) -> Self {
        match message {
            Message::Committee(_) => Self::Committee,
            Message::Verifier(_) => Self::Proof,
            Message::Shard(message) => Self::to_shard(message),
            Message::CatchUp(message) => Self::catching_up(message),
            Message::Main(ToMain::Candidate(_)) => Self::Candidate,
            Message::Main(ToMain::WantAnchors(_)) => Self::WantAnchors,
            Message::Main(ToMain::Signature(..)) => Self::MainSignature,
            Message::Main(ToMain::Logged(_)) => Self::Logged,
            Message::NewestAnchor(NewestAnchor::Edition(_)) => Self::LaterEdition,
            Message::Gossip(Gossip::Edition(_)) => Self::Edition,
            Message::Gossip(Gossip::Roster(_)) => Self::Roster,
            Message::Gossip(Gossip::Greeting(_)) => Self::Greeting,
            Message::Reach(Reach::Doubts(_)) => Self::Doubts,
            Message::Reach(Reach::Try(_)) => Self::Try,
            Message::Reach(Reach::Ping) => Self::Ping,
            Message::Reach(Reach::Pong) => Self::Pong,
            Message::Reach(Reach::Heard(_)) => Self::Heard,
            Message::Probe(Probe::Request { .. }) => Self::ProbeRequest,
            Message::Probe(Probe::Reply { .. }) => Self::ProbeReply,
            Message::NewestAnchor(NewestAnchor::Request(..)) => Self::WantNewestAnchor,
            Message::NewestAnchor(NewestAnchor::Response(..)) => Self::NewestAnchor,
            Message::NewestAnchor(NewestAnchor::Provisional(_)) => Self::ProvisionalAnchor,
            Message::NewestAnchor(NewestAnchor::FromNew(..)) => Self::AnchorFromNew,
        }
    }

    fn to_shard(message: &ToShard) -> Self {
        match message {
            ToShard::Endorsement { .. } => Self::Endorsement,
            ToShard::WantEndorsement(_) => Self::WantEndorsement,
            ToShard::Prove(_) => Self::Prove,
            ToShard::Pulse(_) => Self::Pulse,
            ToShard::Verdict { .. } => Self::Verdict,
            ToShard::Proved(_) => Self::Proved,
            ToShard::Anchors(_) => Self::Anchors,
            ToShard::Pull(_) => Self::Pull,
            ToShard::Receipts(_) => Self::Receipts,
            ToShard::Nudge => Self::Nudge,
            ToShard::Segment { .. } => Self::Segment,
            ToShard::Detour(_) => Self::Detour,
            ToShard::PassOver => Self::PassOver,
            ToShard::WantLogged(_) => Self::WantLogged,
            ToShard::Moving(Moving::Offer(_)) => Self::Offer,
            ToShard::Moving(Moving::WantAccounts(_)) => Self::WantAccounts,
            ToShard::Moving(Moving::Accounts(_)) => Self::Accounts,
            ToShard::Moving(Moving::Epochs(_)) => Self::Epochs,
            ToShard::Moving(Moving::WantHomes(_)) => Self::WantHomes,
            ToShard::Moving(Moving::Homes(_)) => Self::Homes,
            ToShard::Moving(Moving::Stranded(_)) => Self::Stranded,
            ToShard::Moving(Moving::Staged(_)) => Self::Staged,
            ToShard::Moving(Moving::Order(_)) => Self::Order,
        }
    }

    fn catching_up(message: &CatchUp) -> Self {
        match message {
            CatchUp::WantCheckpoint(_) => Self::WantCheckpoint,
            CatchUp::WantChunk { .. } => Self::WantChunk,
            CatchUp::Chunk { .. } => Self::Chunk,
            CatchUp::WantArchive { .. } => Self::WantArchive,
            CatchUp::Archive { .. } => Self::Archive,
            CatchUp::Pruned(_) => Self::Pruned,
            CatchUp::WantSynced => Self::WantSynced,
            CatchUp::Synced(_) => Self::Synced,
            CatchUp::Lacks { .. } => Self::Lacks,
            CatchUp::WantSecured => Self::WantSecured,
            CatchUp::Secured(_) => Self::Secured,
        }
    }
}
