//! Accounts, and the buckets that hold them.

use std::{io, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Leaf, Tree};

use crate::{
    AccountId, Amount, BucketId, Currency, Decline, Format, Nonce, PublicKey, Terms, Transfer,
    format::write_at_once, formats,
};

/// An account. Once opened it is never deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// Whose signature spends from it.
    pub owner: PublicKey,
    /// What it can spend.
    pub balance: Amount,
    /// The nonce that its next order must have.
    pub nonce: Nonce,
    /// Its currency, controls and role.
    pub terms: Terms,
}

/// This bit of the written nonce says that terms follow. Plain terms are never written.
const HAS_TERMS: u64 = 1 << 63;

impl BorshSerialize for Account {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { owner, balance, nonce, terms } = self;
        if terms.is_plain() {
            write_at_once!(writer, 48, owner.0, balance.0.to_le_bytes(), nonce.0.to_le_bytes())
        } else {
            (owner, balance, nonce.0 | HAS_TERMS, terms).serialize(writer)
        }
    }
}

impl BorshDeserialize for Account {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // A start reads millions, so the fixed part is one read.
        let mut words = [[0; 8]; 6];
        reader.read_exact(words.as_flattened_mut())?;
        let [owner @ .., balance, nonce] = words;
        let owner = PublicKey(owner.as_flattened().try_into().expect("four words make a key"));
        let (balance, nonce) = (Amount(u64::from_le_bytes(balance)), u64::from_le_bytes(nonce));
        let mut account = Self { nonce: Nonce(nonce & !HAS_TERMS), ..Self::new(owner, balance) };
        if nonce & HAS_TERMS != 0 {
            account.terms = Terms::deserialize_reader(reader)?;
            if account.terms.is_plain() {
                return Err(io::Error::other("plain terms are written out"));
            }
        }
        Ok(account)
    }
}

impl Account {
    /// No order can take this nonce, so the top bit of a nonce stays free.
    pub const LAST_NONCE: Nonce = Nonce(HAS_TERMS - 1);

    /// A plain account that has given no orders yet.
    pub fn new(owner: PublicKey, balance: Amount) -> Self {
        Self { owner, balance, nonce: Nonce(0), terms: Terms::default() }
    }

    /// What it adds to the totals of its bucket and its shard.
    #[inline]
    pub fn total(&self) -> Amount {
        self.terms.currency.total(self.balance)
    }

    /// Whether `signer` can spend from it.
    #[inline]
    pub fn obeys(&self, signer: PublicKey) -> bool {
        self.owner == signer && !self.terms.role.is_hold()
    }

    /// Whether it accepts a payment in `currency`.
    #[inline]
    pub fn takes(&self, currency: Currency) -> bool {
        self.terms.currency == currency && !self.terms.is_closed && !self.terms.role.is_hold()
    }

    /// Whether it accepts `transfer`, which has been debited on another shard.
    #[inline]
    pub fn takes_receipt_of(&self, transfer: &Transfer) -> bool {
        self.can_take(transfer.currency, transfer.amount).is_ok()
            || (transfer.is_binding && self.could_take(transfer.currency))
    }

    /// Checks that it accepts a payment of so much of `currency`.
    #[inline]
    pub fn can_take(&self, currency: Currency, amount: Amount) -> Result<(), Decline> {
        if !self.takes(currency) {
            return Err(Decline::NoSuchPayee);
        }
        let exceeds = |max: Amount| self.own_funds().saturating_add(amount.0.into()) > max.0.into();
        if self.terms.role.max().is_some_and(exceeds) {
            return Err(Decline::AboveMax);
        }
        Ok(())
    }

    /// Whether it would accept a payment in `currency` if it were not closed.
    pub fn could_take(&self, currency: Currency) -> bool {
        self.terms.currency == currency && !self.terms.role.is_hold()
    }

    /// Checks that it can spend so much of `currency`.
    #[inline]
    pub fn can_pay(&self, currency: Currency, amount: Amount) -> Result<(), Decline> {
        if self.terms.currency != currency {
            return Err(Decline::WrongCurrency);
        }
        if self.terms.is_frozen {
            return Err(Decline::Frozen);
        }
        if self.balance.saturating_sub(self.terms.role.overdue()) < amount {
            return Err(Decline::InsufficientFunds);
        }
        Ok(())
    }

    /// Whether only a lane that may freeze it may set its credit line. No account names its lender,
    /// so an owner could otherwise repay a debt to itself, and do so through a freeze.
    pub fn guards_its_credit(&self) -> bool {
        self.terms.is_frozen || self.terms.role.lent() != Amount::ZERO
    }

    /// The part that payments change.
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
