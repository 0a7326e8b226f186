//! Every kind of message between nodes.
//!
//! A new message stops [`Kind::of`] from compiling, and a new kind stops the traitor, who must make one.

use kedge_wire::{
    CatchUp, Deposit, Gossip, Message, Moving, NewestAnchor, Probe, Reach, Relayed, ToMain, ToShard,
};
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
    Deposit,
    DepositAnswer,
    WantAnchors,
    MainSignature,
    Edition,
    Roster,
    Greeting,
    Doubts,
    Ping,
    Pong,
    ProbeRequest,
    ProbeReply,
    RelayedAppend,
    RelayedPayloads,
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
    WantKept,
    Kept,
    WantLogged,
    Logged,
    LaterEdition,
    Detour,
    Endorsed,
    WantMainBlock,
    HasMainBlock,
    AnchorAndMainBlock,
    WantTestimony,
    Testimony,
    AllEmpty,
}

impl Kind {
    pub(crate) fn of(message: &Message) -> Self {
        match message {
            Message::Committee(_) => Self::Committee,
            Message::Relayed(Relayed::Packed(_)) => Self::Committee,
            Message::Relayed(Relayed::Append(_)) => Self::RelayedAppend,
            Message::Relayed(Relayed::Payloads(_)) => Self::RelayedPayloads,
            Message::Deposit(Deposit::Keep(..) | Deposit::Copies { .. }) => Self::Deposit,
            Message::Deposit(Deposit::Kept(..) | Deposit::Refused(..) | Deposit::WantCopies(_)) => {
                Self::DepositAnswer
            }
            Message::Verifier(_) => Self::Proof,
            Message::Shard(message) => Self::to_shard(message),
            Message::CatchUp(message) => Self::catching_up(message),
            Message::Main(ToMain::Candidate(_)) => Self::Candidate,
            Message::Main(ToMain::WantAnchors(_) | ToMain::WantCertificate(_)) => Self::WantAnchors,
            Message::Main(ToMain::Signature(..)) => Self::MainSignature,
            Message::Main(ToMain::HasMainBlock(_)) => Self::HasMainBlock,
            Message::NewestAnchor(NewestAnchor::Beyond(..)) => Self::AnchorAndMainBlock,
            Message::Main(ToMain::Logged(_)) => Self::Logged,
            Message::NewestAnchor(NewestAnchor::Edition(_)) => Self::LaterEdition,
            Message::Gossip(Gossip::Edition(_) | Gossip::ProofLength(_)) => Self::Edition,
            Message::Gossip(Gossip::Roster(_)) => Self::Roster,
            Message::Gossip(Gossip::Greeting(_)) => Self::Greeting,
            Message::Reach(Reach::Doubts(_)) => Self::Doubts,
            Message::Reach(Reach::Ping { .. }) => Self::Ping,
            Message::Reach(Reach::Pong { .. }) => Self::Pong,
            Message::Probe(Probe::Request { .. }) => Self::ProbeRequest,
            Message::Probe(Probe::Reply { .. } | Probe::Readings { .. }) => Self::ProbeReply,
            Message::NewestAnchor(NewestAnchor::Request(..)) => Self::WantNewestAnchor,
            Message::NewestAnchor(NewestAnchor::Response(..)) => Self::NewestAnchor,
            Message::NewestAnchor(NewestAnchor::Provisional(_)) => Self::ProvisionalAnchor,
            Message::NewestAnchor(NewestAnchor::FromNew(..)) => Self::AnchorFromNew,
            Message::NewestAnchor(NewestAnchor::WantTestimony(_)) => Self::WantTestimony,
            Message::NewestAnchor(NewestAnchor::Testimony(..)) => Self::Testimony,
            Message::NewestAnchor(NewestAnchor::AllEmpty(_)) => Self::AllEmpty,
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
            ToShard::Anchors(_) | ToShard::Certificate(_) => Self::Anchors,
            ToShard::Pull(_) => Self::Pull,
            ToShard::Receipts(_) => Self::Receipts,
            ToShard::Nudge => Self::Nudge,
            ToShard::Segment { .. } => Self::Segment,
            ToShard::Detour(_) => Self::Detour,
            ToShard::Endorsed(..) => Self::Endorsed,
            ToShard::WantMainBlock(..) => Self::WantMainBlock,
            ToShard::WantLogged(_) => Self::WantLogged,
            ToShard::Moving(Moving::Offer(_) | Moving::Short(_)) => Self::Offer,
            ToShard::Moving(
                Moving::WantAccounts(_) | Moving::WantFewAccounts(..) | Moving::WantSize(_),
            ) => Self::WantAccounts,
            ToShard::Moving(Moving::Accounts(_) | Moving::Size(_)) => Self::Accounts,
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
            CatchUp::WantCheckpoint(_) | CatchUp::WantWhole => Self::WantCheckpoint,
            CatchUp::WantChunk { .. } | CatchUp::WantOrigin(_) => Self::WantChunk,
            CatchUp::Chunk { .. } | CatchUp::Origin { .. } => Self::Chunk,
            CatchUp::WantArchive { .. } | CatchUp::WantKeys { .. } => Self::WantArchive,
            CatchUp::Archive { .. } | CatchUp::Keys { .. } => Self::Archive,
            CatchUp::Pruned(_) | CatchUp::Evicted(_) | CatchUp::Expired(_) => Self::Pruned,
            CatchUp::WantSynced => Self::WantSynced,
            CatchUp::Synced(_) => Self::Synced,
            CatchUp::Lacks { .. } => Self::Lacks,
            CatchUp::WantSecured => Self::WantSecured,
            CatchUp::Secured(_) | CatchUp::Stored { .. } => Self::Secured,
            CatchUp::WantKept { .. } => Self::WantKept,
            CatchUp::Kept(..) => Self::Kept,
        }
    }
}
