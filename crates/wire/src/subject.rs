//! What a long message is about, so that a link carries it only once, and only while it is of use.
//!
//! No match here has a default arm. Whoever adds a message must say whether it can be long.

use kedge_committee::{BootId, Position, Term};
use kedge_ledger::{BucketId, Edition, HandOver, Height, MainHeight, Sequence};
use kedge_proof::Span;

use crate::{
    BlockPart, CatchUp, Deposit, Detour, Digest, Errand, Gossip, Message, Moving, NewestAnchor,
    Preload, Preloading, Relayed, ToMain, ToShard,
};

/// Copies of a message that fits in a packet cost less than looking for them.
const LONG_BYTES: u64 = 1400;

/// Two messages from one node to another are copies if they have the same label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    subject: Subject,
    length_bytes: u64,
}

/// Messages that their sender no longer wants delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needless {
    /// The proofs and segments of a block that has its verdicts.
    Proofs(Height),
    /// The same for all blocks up to this one, which is final.
    ProofsThrough(Height),
    /// The deposits of a block that has its copies.
    Deposits(Height),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Subject {
    Accounts { hand_over: HandOver, first: u32 },
    Anchors { first: Height },
    Archive { first: u64, skipped: u32 },
    Begun(Height, Span),
    Certificate(MainHeight),
    Chunk { position: Position, index: u64 },
    Copies { from: (u64, u64) },
    Deposit(BlockPart),
    Entries { addressee: Option<BootId>, term: Term, previous: Position },
    Homes,
    Keys { first: u64 },
    Offer(HandOver),
    Order,
    Origin { offset: u64 },
    Preloaded(Height, Digest),
    Proof(Height),
    Receipts { first: Sequence },
    Roster(Edition),
    Segment(Height, Span, Option<kedge_proof::Share>),
    Staged(HandOver),
    Stranded(BucketId),
}

impl Label {
    /// That of a message whose encoding has this length, unless it is short or is never repeated.
    pub fn of(message: &Message, length_bytes: u64) -> Option<Self> {
        if length_bytes < LONG_BYTES {
            return None;
        }
        Some(Self { subject: Subject::of(message)?, length_bytes })
    }

    /// The length of its message's encoding.
    pub fn length_bytes(&self) -> u64 {
        self.length_bytes
    }

    /// Whether its message is one of those.
    pub fn is_among(&self, needless: Needless) -> bool {
        use Subject::{Begun, Preloaded, Proof, Segment};
        let proved = match self.subject {
            Proof(it) | Preloaded(it, _) | Segment(it, ..) | Begun(it, _) => Some(it),
            _ => None,
        };
        match needless {
            Needless::Proofs(height) => proved == Some(height),
            Needless::ProofsThrough(last) => proved.is_some_and(|it| it <= last),
            Needless::Deposits(height) => {
                matches!(self.subject, Subject::Deposit(part) if part.height == height)
            }
        }
    }
}

impl Subject {
    fn of(message: &Message) -> Option<Self> {
        match message {
            Message::Committee(it)
            | Message::Relayed(Relayed::Append(it) | Relayed::Packed(it)) => {
                let (addressee, term, previous) = it.place_of_entries()?;
                Some(Self::Entries { addressee, term, previous })
            }
            // A feeder sends these once for each append that it gets.
            Message::Relayed(Relayed::Payloads(_)) => None,
            Message::CatchUp(it) => Self::of_catch_up(it),
            Message::Shard(it) => Self::of_shard(it),
            Message::Deposit(it) => Self::of_deposit(it),
            Message::Verifier(it) => Some(Self::Proof(it.height)),
            &Message::Preload(Preload::Segment { height, digest, .. }) => {
                Some(Self::Preloaded(height, digest))
            }
            &Message::Preload(Preload::Proof { height, .. }) => Some(Self::Proof(height)),
            Message::Gossip(Gossip::Roster(it)) => Some(Self::Roster(it.roster.edition())),
            Message::Gossip(Gossip::Edition(_) | Gossip::Greeting(_) | Gossip::ProofLength(_))
            | Message::Main(
                ToMain::Candidate(_)
                | ToMain::WantAnchors(_)
                | ToMain::Signature(..)
                | ToMain::Logged(_)
                | ToMain::HasMainBlock(_)
                | ToMain::WantCertificate(_),
            )
            | Message::NewestAnchor(
                NewestAnchor::Request(..)
                | NewestAnchor::Response(..)
                | NewestAnchor::Provisional(_)
                | NewestAnchor::FromNew(..)
                | NewestAnchor::Edition(_)
                | NewestAnchor::Beyond(..)
                | NewestAnchor::WantTestimony(_)
                | NewestAnchor::Testimony(..),
            ) => None,
            // Each of these measures the link, or has news.
            Message::Reach(_) | Message::Probe(_) => None,
        }
    }

    fn of_catch_up(message: &CatchUp) -> Option<Self> {
        match *message {
            CatchUp::Archive { first, skipped, .. } => Some(Self::Archive { first, skipped }),
            CatchUp::Chunk { position, index, .. } => Some(Self::Chunk { position, index }),
            CatchUp::Keys { first, .. } => Some(Self::Keys { first }),
            CatchUp::Origin { offset, .. } => Some(Self::Origin { offset }),
            CatchUp::WantCheckpoint(_)
            | CatchUp::WantChunk { .. }
            | CatchUp::WantArchive { .. }
            | CatchUp::Pruned(_)
            | CatchUp::WantSynced
            | CatchUp::Synced(_)
            | CatchUp::Lacks { .. }
            | CatchUp::WantSecured
            | CatchUp::Secured(_)
            | CatchUp::WantKept { .. }
            | CatchUp::Kept(..)
            | CatchUp::Evicted(_)
            | CatchUp::Stored { .. }
            | CatchUp::Expired(_)
            | CatchUp::WantWhole
            | CatchUp::WantOrigin(_)
            | CatchUp::WantKeys { .. } => None,
        }
    }

    fn of_shard(message: &ToShard) -> Option<Self> {
        match message {
            ToShard::Anchors(all) => Some(Self::Anchors { first: all.first()?.header.height() }),
            ToShard::Receipts(it) => {
                Some(Self::Receipts { first: it.bundles.first()?.claim.first })
            }
            ToShard::Certificate(it) => Some(Self::Certificate(it.block.height)),
            ToShard::Moving(it) | ToShard::Detour(Detour { errand: Errand::Moving(it), .. }) => {
                Self::of_moving(it)
            }
            &ToShard::Segment { height, span, .. } => Some(Self::Segment(height, span, None)),
            &ToShard::StreamedSegment { height, span, share, .. } => {
                Some(Self::Segment(height, span, Some(share)))
            }
            &ToShard::Preloading(Preloading::Begun { height, span, .. }) => {
                Some(Self::Begun(height, span))
            }
            ToShard::Preloading(
                Preloading::Proved(..)
                | Preloading::WantSegment(..)
                | Preloading::Held(..)
                | Preloading::WantProof(_),
            )
            | ToShard::Endorsement { .. }
            | ToShard::WantEndorsement(_)
            | ToShard::Prove(_)
            | ToShard::Pulse(_)
            | ToShard::Verdict { .. }
            | ToShard::Proved(_)
            | ToShard::Pull(_)
            | ToShard::Detour(Detour { errand: Errand::Pull(_), .. })
            | ToShard::Nudge
            | ToShard::WantLogged(_)
            | ToShard::Endorsed(..)
            | ToShard::WantMainBlock(..)
            | ToShard::FullPulse(_)
            | ToShard::ProveStreamed(..) => None,
        }
    }

    fn of_moving(message: &Moving) -> Option<Self> {
        match message {
            Moving::Accounts(parcels) => {
                let parcel = parcels.first()?;
                Some(Self::Accounts { hand_over: parcel.hand_over, first: parcel.first })
            }
            Moving::Offer(all) => Some(Self::Offer(*all.first()?)),
            Moving::Staged(all) => Some(Self::Staged(*all.first()?)),
            Moving::Stranded(all) => Some(Self::Stranded(all.first()?.0)),
            Moving::Homes(_) => Some(Self::Homes),
            Moving::Order(_) => Some(Self::Order),
            Moving::WantAccounts(_)
            | Moving::Epochs(_)
            | Moving::WantHomes(_)
            | Moving::WantSize(_)
            | Moving::Size(_)
            | Moving::WantFewAccounts(..)
            | Moving::Short(_)
            | Moving::WantTime(_)
            | Moving::Time(..) => None,
        }
    }

    fn of_deposit(message: &Deposit) -> Option<Self> {
        match *message {
            Deposit::Keep(height, header, _) => {
                Some(Self::Deposit(BlockPart::whole(height, header)))
            }
            Deposit::KeepPart(part, _) => Some(Self::Deposit(part)),
            Deposit::Copies { from, .. } => Some(Self::Copies { from }),
            Deposit::Kept(..)
            | Deposit::Refused(..)
            | Deposit::WantCopies(_)
            | Deposit::KeptPart(_)
            | Deposit::RefusedPart(_)
            | Deposit::Look(_)
            | Deposit::Seen(_)
            | Deposit::Unseen(_)
            | Deposit::Marked(_) => None,
        }
    }
}
