//! Accounts, and the buckets that hold them.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Leaf, Tree};

use crate::{AccountId, Amount, BucketId, Format, Nonce, PublicKey, formats};

/// An account. Once opened it is never deleted, and its owner never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// Whose signature spends from it.
    pub owner: PublicKey,
    /// What it can spend.
    pub balance: Amount,
    /// The nonce that its next order must have.
    pub nonce: Nonce,
}

impl Account {
    /// An account that has given no orders yet.
    pub fn new(owner: PublicKey, balance: Amount) -> Self {
        Self { owner, balance, nonce: Nonce(0) }
    }

    /// What it adds to the totals of its bucket and its shard.
    pub fn total(&self) -> Amount {
        self.balance
    }

    /// Whether `signer` can spend from it.
    pub fn obeys(&self, signer: PublicKey) -> bool {
        self.owner == signer
    }

    /// The part that changes.
    pub fn standing(&self) -> Standing {
        Standing { balance: self.balance, nonce: self.nonce }
    }

    /// The same account at another time.
    #[must_use]
    pub fn with(self, Standing { balance, nonce }: Standing) -> Self {
        Self { balance, nonce, ..self }
    }

    /// The leaves of some slots that may be empty, each at its position.
    pub fn leaves_at(slots: impl Iterator<Item = (u32, Option<Self>)> + Clone) -> Vec<(u32, Leaf)> {
        let leaves = Self::leaves(slots.clone().map(|(_, account)| account));
        slots.map(|(slot, _)| slot).zip(leaves).collect()
    }
}

/// An account's balance and next nonce at some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// What it can spend.
    pub balance: Amount,
    /// The nonce that its next order must have.
    pub nonce: Nonce,
}

/// What the state root says about a bucket that has accounts. It is all that a move must hand over
/// for the accounts themselves to be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSummary {
    /// The root of the tree of its accounts, each at its [slot](AccountId::slot).
    pub root: Hash,
    /// The sum of their balances.
    pub total: Amount,
}

impl BucketSummary {
    /// The summary of no accounts at all.
    pub fn empty() -> Self {
        static NO_ACCOUNTS: LazyLock<Hash> = LazyLock::new(|| Tree::default().root());
        Self { root: *NO_ACCOUNTS, total: Amount::ZERO }
    }

    /// This, unless it is empty: such a bucket has no leaf.
    pub fn occupied(self) -> Option<Self> {
        (self != Self::empty()).then_some(self)
    }

    /// The leaf of a bucket that may have no accounts on this shard.
    pub fn leaf_of(bucket: Option<Self>) -> Leaf {
        bucket.map_or(Leaf::ABSENT, |summary| summary.leaf())
    }
}

impl AccountId {
    /// Sorts accounts as the trees hold them: by bucket, then by slot.
    pub const fn tree_order(self) -> u64 {
        self.bucket().get() << 32 | self.slot() as u64
    }
}

impl BucketId {
    /// The depth of the tree over all buckets.
    pub const TREE_DEPTH: u8 = crate::BUCKETS.ilog2() as u8;

    /// How many accounts a bucket has room for.
    pub const SLOTS: u32 = 1 << 28;

    /// This bucket's place in that tree.
    pub const fn position(self) -> u32 {
        self.get() as u32
    }
}

formats!(Account = "account", BucketSummary = "bucket");
