//! The kinds of attack, and what must stop each.

use kedge_proof::Proof;

use super::{
    Forger, Forgery, Outcome, Random, bytes, headers, moves, orders, receipts, requests, segments,
    steps, witnesses,
};

/// The [`Expected`] for a pattern over rejections, with every variant in scope.
macro_rules! rejected {
    ($pattern:pat) => {
        |outcome| {
            #[allow(unused_imports, reason = "each pattern needs only some of them")]
            use {
                kedge_ledger::QuorumError::*,
                kedge_merkle::ProofError::*,
                kedge_proof::{
                    HeaderField::{self, *},
                    Rejection::{PriorRoot, *},
                },
            };
            matches!(outcome, $crate::tamper::Outcome::Rejected($pattern))
        }
    };
}
pub(super) use rejected;

/// Forges a proof, unless the attack does not apply to the forger's block.
pub(super) type Forge = fn(Forger<'_>) -> Option<Forgery>;

/// Whether a case was rejected for a reason that its kind allows.
pub(super) type Expected = fn(Outcome) -> bool;

/// One way to tamper.
#[derive(Clone, Copy)]
pub(super) struct Kind {
    pub(super) name: &'static str,
    pub(super) attack: Attack,
}

/// What is wrong with a kind's proofs.
#[derive(Clone, Copy)]
pub(super) enum Attack {
    /// The encoding is damaged. Each value has one encoding, so it is no longer the same proof.
    Bytes(fn(&Proof, &mut Random) -> Option<Vec<u8>>),
    /// The block is valid and signed, and its proof is one that no decoder may read.
    Undecodable(Forge),
    /// The signatures, or the keys that they are checked with, are not the committee's.
    Signatures(Forge, Expected),
    /// The block does not follow from the prior root, whoever signs it.
    Invalid(Forge, Expected),
    /// The block is valid, but it is not the one that the committee committed. Only the missing
    /// signatures can reject it, and with them it must be accepted.
    Uncommitted(Forge),
}

impl Kind {
    pub(super) const fn invalid(name: &'static str, forge: Forge, expected: Expected) -> Self {
        Self { name, attack: Attack::Invalid(forge, expected) }
    }

    /// An invalid block that only executing it again can tell from a valid one.
    pub(super) const fn crooked(name: &'static str, forge: Forge) -> Self {
        Self::invalid(name, forge, rejected!(Mismatch(Records | Outbox | Buckets | Channels)))
    }
}

pub(super) const NOT_ENDORSED: Expected = rejected!(Endorsements(Signature));
pub(super) const ANY_REASON: Expected =
    |outcome| matches!(outcome, Outcome::Undecodable | Outcome::Rejected(_));

/// Every kind.
pub(super) fn all() -> Vec<Kind> {
    [
        bytes::KINDS,
        orders::KINDS,
        requests::KINDS,
        steps::KINDS,
        steps::debts::KINDS,
        steps::departures::KINDS,
        steps::entries::KINDS,
        steps::travel::KINDS,
        receipts::KINDS,
        moves::KINDS,
        witnesses::KINDS,
        headers::KINDS,
        segments::KINDS,
    ]
    .concat()
}
