//! Messages for the main shard, and about the roster and the anchors that it keeps.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::BootId;
use kedge_ledger::{
    Anchor, Candidate, Certified, Edition, EditionEvidence, Height, MainHeight, RosterEvidence,
    Signature,
};

/// A message for a main member.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ToMain {
    /// From a shard's member: anchor this.
    Candidate(Box<Candidate>),
    /// From a shard's leader: it lacks the anchors after this block.
    WantAnchors(Height),
    /// From a colleague to the leader: it has applied this main block.
    Signature(MainHeight, Signature),
    /// From a shard's member: this edition of the roster is committed in its log.
    Logged(Edition),
    /// From a shard's member: a main block of this height is committed in its log.
    HasMainBlock(MainHeight),
    /// From a shard's member, from level 4 on: it has this main block only with a retired key's signature.
    WantCertificate(MainHeight),
}

/// How nodes learn of amendments, and verifiers of long proofs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Gossip {
    /// The sender knows this edition of the roster, and would like any later one.
    Edition(Edition),
    /// A later one.
    Roster(Arc<RosterEvidence>),
    /// As [`Edition`](Self::Edition), from a colleague that needs one in reply.
    Greeting(Edition),
    /// From a shard's member to a verifier's links: a block that waits can need a proof of so many
    /// bytes. It takes level 4.
    ProofLength(u32),
}

/// How a member finds out, after restarts, whether its committee's disks are old.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum NewestAnchor {
    /// Asks for the newest anchor of the shard that the sender or the receiver belongs to. A shard's
    /// member that knows a later edition of the roster than the sender's shows that instead.
    Request(Inquiry, Edition),
    /// The newest that the sender's committee had in its log when it was asked, if it had any.
    Response(Inquiry, Option<Box<Anchor>>),
    /// The same from a main shard whose own disks may be old. It can show that the receiver's disks
    /// are old, and never that they are not.
    Provisional(Box<Anchor>),
    /// The same from a main shard that has just been bootstrapped, and has yet to hear from every
    /// shard that it never ran. That is an answer only for a shard that has just been bootstrapped too.
    FromNew(Inquiry, Option<Box<Anchor>>),
    /// From a shard's member, in place of an answer: its log has a later edition than the request named.
    Edition(Box<EditionEvidence>),
    /// A shard's answer, if its log has a later main block than that of its newest anchor.
    Beyond(Inquiry, Option<Box<Anchor>>, Box<Certified>),
    /// From a main member that has no answer, from level 4 on: asks what the receiver's own disk shows.
    WantTestimony(Inquiry),
    /// The newest main block on the sender's disk, whether or not it has committed there.
    Testimony(Inquiry, Option<Box<Certified>>),
}

impl NewestAnchor {
    /// The newest main block that a shard's answer or testimony shows. Nothing has been checked.
    pub fn main_block(&self) -> Option<&Certified> {
        match self {
            Self::Response(_, anchor) => Some(&anchor.as_ref()?.main),
            Self::Beyond(.., main) => Some(main),
            Self::Testimony(_, main) => main.as_deref(),
            Self::Request(..)
            | Self::Provisional(_)
            | Self::FromNew(..)
            | Self::Edition(_)
            | Self::WantTestimony(_) => None,
        }
    }
}

/// Pairs an answer with its question, so that one from before the disks went back counts for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inquiry {
    /// The boot that asks.
    pub boot: BootId,
    /// How many doubts about its committee's log that boot had heard of.
    pub doubts: u64,
}
