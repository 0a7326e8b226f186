//! The one kind of evidence: a path to a header, a path from there to a main block, and that
//! block's three signatures. It is checked against the genesis alone, and it never expires.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Deref;
use kedge_merkle::{Hash, Leaf, Path, ProofError};

use crate::{
    Account, AccountId, Amount, BucketSummary, Bundle, Certified, Channel, Format, Genesis, Header,
    Listed, MainHeight, QuorumError, Record, SignatureBatch, formats,
};

/// Why evidence shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// It belongs to another ledger.
    #[error("it is from another ledger")]
    WrongLedger,
    /// A path is not well formed.
    #[error("a path is malformed: {0}")]
    Path(#[from] ProofError),
    /// A path leads to some other place than the one that is claimed.
    #[error("a path is for another position")]
    WrongPosition,
    /// The claim does not hash to the header.
    #[error("the claim is not in the block")]
    NotInBlock,
    /// The header, or the committee, does not hash to the main block.
    #[error("the main block does not list it")]
    NotInMainBlock,
    /// The main block is not signed by three main members.
    #[error("the main block is not certified: {0}")]
    Uncertified(#[from] QuorumError),
}

impl EvidenceError {
    /// Runs a check that puts its signatures off, and then checks those too.
    pub(crate) fn unless_signed(
        genesis: &Genesis,
        check: impl FnOnce(&mut SignatureBatch) -> Result<(), Self>,
    ) -> Result<(), Self> {
        let mut batch = SignatureBatch::new(genesis.id());
        check(&mut batch)?;
        batch.all_valid().then_some(()).ok_or(QuorumError::Signature.into())
    }
}

/// Shows that a header is anchored, and so that its block is final.
#[derive(Clone, Debug, Deref, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The header.
    #[deref]
    pub listed: Listed,
    /// From there to the main block.
    pub path: Path,
    /// The main block.
    pub main: Certified,
}

impl Anchor {
    /// An anchored height that includes the header.
    pub fn main_height(&self) -> MainHeight {
        self.main.block.height
    }

    /// Checks it.
    pub fn check(&self, genesis: &Genesis) -> Result<(), EvidenceError> {
        EvidenceError::unless_signed(genesis, |batch| self.check_later(genesis, batch))
    }

    pub(crate) fn check_later(
        &self,
        genesis: &Genesis,
        batch: &mut SignatureBatch,
    ) -> Result<(), EvidenceError> {
        if self.path.root(self.listed.leaf())? != self.main.block.headers {
            return Err(EvidenceError::NotInMainBlock);
        }
        self.main.check_later(genesis, batch)
    }
}

/// Something that a header commits to.
pub trait Claim {
    /// The root in `header` that covers claims of this kind.
    fn root_in(header: &Header) -> Hash;

    /// The leaf that this claim would be at `position` under that root.
    fn leaf_at(&self, position: u32) -> Result<Leaf, EvidenceError>;
}

/// A claim and its path to a header. With that header's anchor, it becomes [`Evidence`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion<T> {
    /// What is claimed.
    pub claim: T,
    /// From there to the header.
    pub path: Path,
}

impl<T> Inclusion<T> {
    /// Adds the anchor of the header that the path leads to.
    pub fn anchored(self, anchor: Anchor) -> Evidence<T> {
        Evidence { claim: self.claim, path: self.path, anchor }
    }
}

/// Shows that a claim is part of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence<T> {
    /// What is claimed.
    pub claim: T,
    /// From there to the header.
    pub path: Path,
    /// From the header to the genesis keys.
    pub anchor: Anchor,
}

impl<T: Claim> Evidence<T> {
    /// Checks it.
    pub fn check(&self, genesis: &Genesis) -> Result<(), EvidenceError> {
        EvidenceError::unless_signed(genesis, |batch| self.check_later(genesis, batch))
    }

    pub(crate) fn check_later(
        &self,
        genesis: &Genesis,
        batch: &mut SignatureBatch,
    ) -> Result<(), EvidenceError> {
        let leaf = self.claim.leaf_at(self.path.position)?;
        if self.path.root(leaf)? != T::root_in(&self.anchor.header) {
            return Err(EvidenceError::NotInBlock);
        }
        self.anchor.check_later(genesis, batch)
    }
}

/// The claim that an account stood so after a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    /// Which account.
    pub id: AccountId,
    /// How it stood.
    pub account: Account,
    /// From there to its bucket's root.
    pub path: Path,
    /// The rest of the bucket's summary.
    pub bucket_total: Amount,
}

impl Claim for Balance {
    fn root_in(header: &Header) -> Hash {
        header.state.buckets
    }

    fn leaf_at(&self, position: u32) -> Result<Leaf, EvidenceError> {
        if (position, self.path.position) != (self.id.bucket().position(), self.id.slot()) {
            return Err(EvidenceError::WrongPosition);
        }
        let root = self.path.root(self.account.leaf())?;
        Ok(BucketSummary { root, total: self.bucket_total }.leaf())
    }
}

/// Claims that are simply the items of a list.
macro_rules! listed_under {
    ($($type:ty => $($field:ident).+),+) => {
        $(impl Claim for $type {
            fn root_in(header: &Header) -> Hash {
                header.$($field).+
            }

            fn leaf_at(&self, _position: u32) -> Result<Leaf, EvidenceError> {
                Ok(self.leaf())
            }
        })+
    };
}

listed_under!(Record => records, Bundle => outbox, Channel => state.channels);

formats!(
    Anchor = "anchor",
    Evidence<Record> = "record-evidence",
    Evidence<Bundle> = "bundle-evidence",
    Evidence<Channel> = "channel-evidence",
    Evidence<Balance> = "balance-evidence",
);
