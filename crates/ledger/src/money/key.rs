//! Idempotency keys, and what a block's records say about their use.
//!
//! Keys are in the history, and not under the state root. The transition function only records
//! them: it is the committee that keeps a key from being used twice.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};

use super::digest::{read_identity, write_identity};
use crate::{
    AccountId, Decline, Digest, Height, HoldFault, Nonce, Place, PublicKey, Record, Sequence,
    ShardId, Tag,
};

/// A hash of a caller's idempotency key.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{}", hex::encode(_0))]
#[debug("{self}")]
pub struct Key(pub [u8; 16]);

impl Key {
    /// The key for a caller's string.
    pub fn of(text: &[u8]) -> Self {
        Self(shortened(const { Tag::new("kedge/idempotency-key") }, text))
    }

    /// The twin of this key that `officer` may cancel in anybody's account. It begins with the officer's
    /// public key, so it is no caller's key, and no other officer's.
    #[must_use]
    pub fn twin_for(mut self, officer: PublicKey) -> Self {
        self.0[..8].copy_from_slice(&officer.0[..8]);
        self
    }
}

pub(super) fn shortened<const N: usize>(tag: Tag, bytes: &[u8]) -> [u8; N] {
    *tag.hash(bytes).0.first_chunk().expect("a hash is longer")
}

/// A key, with the account that it belongs to. Without that, any signer could use up another's key.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{scope}/{key}")]
pub struct ScopedKey {
    /// The account in whose bucket the request runs, which is normally its first payer.
    pub scope: AccountId,
    /// The caller's key.
    pub key: Key,
}

/// The record that a request was done or declined, and so has used its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Requested {
    /// The request's key.
    pub id: ScopedKey,
    /// Another key of the same scope that the request used.
    pub second_key: Option<Key>,
    /// The digest that the request came with.
    pub digest: Digest,
    /// What came of the request.
    pub outcome: Outcome,
}

impl Requested {
    /// The keys that the request used.
    pub fn keys(&self) -> impl Iterator<Item = ScopedKey> + use<> {
        self.id.and(self.second_key)
    }
}

impl BorshSerialize for Requested {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, second_key, digest, outcome } = *self;
        id.serialize(writer)?;
        write_identity((second_key, digest), writer)?;
        outcome.serialize(writer)
    }
}

impl BorshDeserialize for Requested {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let id = ScopedKey::deserialize_reader(reader)?;
        let (second_key, digest) = read_identity(reader)?;
        Ok(Self { id, second_key, digest, outcome: Outcome::deserialize_reader(reader)? })
    }
}

impl ScopedKey {
    pub(crate) fn and(self, second: Option<Key>) -> impl Iterator<Item = Self> {
        std::iter::once(self).chain(second.map(|key| Self { key, ..self }))
    }
}

/// What came of a request that used its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// Every step was done, unless the last of the records is a [`Stay`](crate::Stay). The entry has then
    /// set out, and another shard decides it.
    Done {
        /// How many of the records just before the [`Requested`] are the request's own.
        records: u8,
    },
    /// No step had any effect.
    Declined {
        /// The step that could not be done, counting from 0.
        step: u8,
        /// Why that step could not be done.
        why: Decline,
    },
}

impl Outcome {
    /// The request's own records, given all of its block's records before its [`Requested`].
    pub fn records<'a>(&self, before: &'a [Record]) -> &'a [Record] {
        match *self {
            Self::Done { records } => &before[before.len().saturating_sub(records.into())..],
            Self::Declined { .. } => &[],
        }
    }
}

/// A key's row: what a member keeps about a used key. With a [full](Digest::Full) digest, it answers a
/// resend or a status check of one payment or a cancellation, and no block need be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyUse {
    /// The digest that the request came with.
    pub digest: Digest,
    /// What came of the request.
    pub outcome: Outcome,
    /// Where the [`Requested`] record is.
    pub place: Place,
    /// The first payment that the request made.
    pub first: Option<Debit>,
}

impl KeyUse {
    /// The use that the record at `place` shows, given its block's records.
    #[inline]
    pub fn at(place: Place, records: &[Record]) -> Option<Self> {
        let (Record::Requested(requested), before) =
            records.get(..=place.index as usize)?.split_last()?
        else {
            return None;
        };
        let Requested { digest, outcome, .. } = *requested;
        let first = outcome.records(before).iter().find_map(Debit::of);
        Some(Self { digest, outcome, place, first })
    }

    /// Every key that the block at `height` used, given its records.
    pub fn all(height: Height, records: &[Record]) -> impl Iterator<Item = (ScopedKey, Self)> {
        let rows = move |(index, record): (u32, &Record)| {
            let keys = record.requested()?.keys();
            let row = Self::at(Place { height, index }, records)?;
            Some(keys.map(move |key| (key, row)))
        };
        (0..).zip(records).filter_map(rows).flatten()
    }
}

/// What execution adds to one payment of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Debit {
    /// The nonce of its payer that the payment took.
    pub nonce: Nonce,
    /// The destination and the sequence of its ticket, unless the payee was on the payer's shard.
    pub sent: Option<(ShardId, Sequence)>,
}

impl Debit {
    /// The debit that `record` shows, if it is that of a payment.
    pub fn of(record: &Record) -> Option<Self> {
        if let Record::Sent(transfer, ticket) = record {
            let sent = Some((ticket.destination, ticket.sequence));
            return Some(Self { nonce: transfer.nonce, sent });
        }
        let Record::Paid(transfer) = record else { return None };
        Some(Self { nonce: transfer.nonce, sent: None })
    }
}

/// Why a request left no record. Its key is as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Unused {
    /// Its key is in a block that the signer had not searched, or earlier in the same piece.
    #[error("the key may have been used since it was looked up")]
    Repeated,
    /// The signer's lookup is too old, or is not one of this shard's blocks.
    #[error("the lookup of the key is out of date")]
    Stale,
    /// The scope's bucket is not on this shard at the request's epoch.
    #[error("the account has moved to another shard")]
    Moved,
    /// Too many receipts are waiting for a payee's shard.
    #[error("a payee's shard is busy")]
    Busy,
    /// The scope, or an account that a step debits or changes, does not exist.
    #[error("account {0} does not exist")]
    NoSuchAccount(AccountId),
    /// The signer neither owns this account nor has the right that the step needs. Or the account
    /// is a [till](crate::Till) that cannot do its part just now.
    #[error("the signer may not do that to account {0}")]
    NotAllowed(AccountId),
    /// A step debits or changes an account that is not in the scope's bucket.
    #[error("account {0} is not in the same bucket as the account that the key belongs to")]
    OtherBucket(AccountId),
    /// A step pays or holds nothing.
    #[error("the amount must be above zero")]
    ZeroAmount,
    /// The leader gave no free slot for a new account or hold.
    #[error("there is no free slot for the new account")]
    NoSlot,
    /// An account has the name already, or an earlier request in the same piece asked for it.
    #[error("an account has that name already")]
    NameTaken,
    /// The request [assumes its currency](crate::Assumption::Currency), and its payer has another.
    #[error("the payer holds another currency than the one that was assumed")]
    OtherCurrency,
    /// A change of limit would repay more than the share that it [assumes](crate::Assumption::Repays). Or the
    /// account has a funded line that must be [converted](crate::Step::Convert) first, or has not that one.
    #[error("the loan has changed since its lender was chosen")]
    OtherLoan,
    /// The step at this position could not change its hold.
    #[error("{1}")]
    Hold(u8, HoldFault),
    /// It has more than [`MAX_VISITS`](crate::MAX_VISITS), or more steps than this ledger's bundles hold.
    #[error("the entry has too many visits or steps to travel")]
    TooLong,
    /// It would have the ledger lend, and the operator has not [allowed](crate::Clause::Debts) that.
    #[error("this ledger does not allow debts")]
    NoDebts,
}
