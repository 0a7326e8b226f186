//! What is fixed when a ledger begins. It is all that anyone needs in order to check evidence.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Deref, Display};
use kedge_merkle::{Hash, Tree};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, BucketMap, Clause, CommitteeKeys, Debts, Format, Header, Height, Level, MAX_BUNDLE,
    MAX_SHARDS, Policy, PublicKey, Registry, ShardId, State, Summary, Timestamp, Versions, at_most,
    formats,
};

/// The hash of a ledger's [`Charter`]. Every signature covers it.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerId(pub Hash);

/// The limits that are part of the rules. They are exact: counted, never estimated.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The most orders, openings and receipts in a block, void ones included.
    pub block_operations: u64,
    /// The most bytes in a block, by the [size](crate::Piece::size) of its pieces.
    pub block_bytes: u64,
    /// The most receipts in a bundle.
    pub bundle_receipts: u64,
}

impl Limits {
    /// The largest limits that any ledger may have, and the default.
    pub const MAX: Self =
        Self { block_operations: 1 << 18, block_bytes: 32 << 20, bundle_receipts: 1024 };

    /// Whether two full bundles, each with the longest possible evidence, fit a block, and nothing
    /// exceeds the maximum.
    #[expect(clippy::arithmetic_side_effects, reason = "`bundle_receipts` is bounded first")]
    fn are_workable(&self) -> bool {
        const EVIDENCE_BYTES: u64 = 4096;
        // A hand-over is one byte longer. The longest evidence leaves room for that.
        const RECEIPT_BYTES: u64 = 49;
        (1..=Self::MAX.bundle_receipts).contains(&self.bundle_receipts)
            && (2 * self.bundle_receipts..=Self::MAX.block_operations)
                .contains(&self.block_operations)
            && (2 * (EVIDENCE_BYTES + RECEIPT_BYTES * self.bundle_receipts)..=Self::MAX.block_bytes)
                .contains(&self.block_bytes)
    }
}

const _: () = assert!(Limits::MAX.bundle_receipts as usize <= MAX_BUNDLE);

impl Default for Limits {
    fn default() -> Self {
        Self::MAX
    }
}

/// The content of the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// Random, so that no two ledgers have one id even if they share every key. In a ledger that was
    /// restored from a backup, it begins with [`Charter::RESTORED`]. Its [second eight
    /// bytes](Charter::TRIAL_ACCOUNTS) may count the trial accounts.
    pub salt: [u8; 32],
    /// Who opens accounts.
    pub operator: PublicKey,
    /// The main shard's members.
    pub main: CommitteeKeys,
    /// All the money that there will ever be.
    pub supply: Amount,
    /// The size of blocks and bundles.
    pub limits: Limits,
    /// The first committees and verifiers.
    pub registry: Registry,
    /// The state that each of those shards starts from.
    #[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")]
    pub origins: Vec<Summary>,
    /// Version 1 has none. Such a ledger begins at [`Level::BASE`], with no policy.
    #[borsh(serialize_with = "write_founding", deserialize_with = "read_founding")]
    pub founding: Option<Founding>,
}

/// The level and the policy that a ledger has from its first block on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Founding {
    /// No build without this level can run a node of the ledger.
    pub level: Level,
    /// It holds until an amendment gives another.
    pub policy: Policy,
}

impl Founding {
    /// That of a new ledger, which has the highest level.
    pub fn new(policy: Policy) -> Self {
        Self { level: Level::highest(), policy }
    }

    /// What makes the roster's first editions.
    pub(crate) fn clauses(&self) -> [Clause; 2] {
        [Clause::Level(self.level), Clause::Policy(self.policy)]
    }
}

fn write_founding(founding: &Option<Founding>, writer: &mut impl io::Write) -> io::Result<()> {
    founding.map_or(Ok(()), |founding| founding.serialize(writer))
}

fn read_founding(reader: &mut impl io::Read) -> io::Result<Option<Founding>> {
    Founding::deserialize_reader(reader).map(Some)
}

/// The fields of version 1.
#[derive(BorshDeserialize)]
struct FirstCharter {
    salt: [u8; 32],
    operator: PublicKey,
    main: CommitteeKeys,
    supply: Amount,
    limits: Limits,
    registry: Registry,
    #[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")]
    origins: Vec<Summary>,
}

impl Versions for Charter {
    fn own_version(&self) -> u8 {
        if self.founding.is_some() { Self::VERSION } else { 1 }
    }

    fn read_earlier(version: u8, fields: &[u8]) -> Option<io::Result<Self>> {
        (version == 1).then(|| {
            let FirstCharter { salt, operator, main, supply, limits, registry, origins } =
                borsh::from_slice(fields)?;
            Ok(Self { salt, operator, main, supply, limits, registry, origins, founding: None })
        })
    }
}

impl Charter {
    /// How a restored ledger's salt begins. It is no field of its own, because `kedge restore`
    /// must go on reading every older genesis file.
    pub const RESTORED: [u8; 8] = *b"restored";
    /// Where a salt has the number of trial accounts, little-endian. In an older ledger these bytes
    /// are random too, so they can confirm a number, and never give one.
    pub const TRIAL_ACCOUNTS: Range<usize> = 8..16;

    /// Where a restored ledger's salt has [`Self::DATED`], and then the time of the restore in
    /// milliseconds, little-endian. In an older ledger these bytes are random.
    const RESTORED_AT: Range<usize> = 16..26;
    const DATED: [u8; 4] = *b"time";
    /// Where a salt that is dated has [`Self::old_keys`], or zeros.
    const OLD_KEYS: Range<usize> = 26..32;

    /// Makes `salt` that of a ledger which is restored at `time`.
    pub fn mark_restored(salt: &mut [u8; 32], time: Timestamp, old_keys: Option<[u8; 6]>) {
        salt[Self::OLD_KEYS].copy_from_slice(&old_keys.unwrap_or_default());
        let milliseconds = (time.0 / 1000).to_le_bytes();
        salt[..Self::RESTORED.len()].copy_from_slice(&Self::RESTORED);
        salt[Self::RESTORED_AT].copy_from_slice(&[&Self::DATED, &milliseconds[..6]].concat());
    }

    /// When the ledger was restored, if it was, and by a build that noted the time.
    pub fn restored_at(&self) -> Option<Timestamp> {
        let mut milliseconds = [0; 8];
        milliseconds[..6].copy_from_slice(self.salt[Self::RESTORED_AT].strip_prefix(&Self::DATED)?);
        self.is_restored().then(|| Timestamp(u64::from_le_bytes(milliseconds).saturating_mul(1000)))
    }

    /// How the hash begins of the list of idempotency keys from before the restore, if there is one.
    pub fn old_keys(&self) -> Option<[u8; 6]> {
        self.restored_at()?;
        self.salt[Self::OLD_KEYS].try_into().ok().filter(|mark| *mark != [0; 6])
    }

    /// Whether the ledger is known to start with the accounts 1 to `count`.
    pub fn confirms_trial_accounts(&self, count: u64) -> bool {
        self.salt[Self::TRIAL_ACCOUNTS] == count.to_le_bytes()
    }

    /// Whether the ledger starts from a backup of another, whose clients it has taken over.
    pub fn is_restored(&self) -> bool {
        self.salt.starts_with(&Self::RESTORED)
    }
}

/// Why a charter cannot start a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    /// Each committee needs a starting state, with the buckets dealt evenly and no receipts.
    #[error("the starting states do not match the committees")]
    Origins,
    /// The starting balances must add up to the supply, and what the ledger has lent.
    #[error("the starting balances do not add up to the supply")]
    Supply,
    /// The main shard's members must be the first verifiers.
    #[error("the main shard's members are not the first five verifiers")]
    Verifiers,
    /// A key that appeared twice would count twice.
    #[error("a node's or the operator's key is weak, or is used twice")]
    Keys,
    /// A bundle that fits no block would stop its channel for good.
    #[error("a block must have room for two full bundles, and no limit may exceed its default")]
    Limits,
    /// A later build made the ledger, or the level has no policies.
    #[error("the ledger was founded at level {0}, which this build cannot start from")]
    Level(Level),
}

/// A charter that makes sense, and its id.
#[derive(Clone, Debug, Deref, PartialEq, Eq)]
pub struct Genesis {
    #[deref]
    charter: Charter,
    id: LedgerId,
}

impl Genesis {
    /// Checks a charter.
    pub fn new(charter: Charter) -> Result<Self, CharterError> {
        let Charter { registry, origins, .. } = &charter;
        if !(1..=MAX_SHARDS).contains(&origins.len()) || origins.len() != registry.committees.len()
        {
            return Err(CharterError::Origins);
        }
        let map = BucketMap::dealt(origins.len()).root();
        let is_origin = |(shard, it): (ShardId, &Summary)| {
            (it.shard, it.height, it.map, it.sent, it.received) == (shard, Height(0), map, 0, 0)
        };
        if !registry.shards().zip(origins).all(is_origin) {
            return Err(CharterError::Origins);
        }
        let balances: u128 = origins.iter().map(|it| u128::from(it.balances)).sum();
        let loans = || origins.iter().filter_map(|it| it.loans);
        let lent = loans().fold(0, |sum: u128, it| sum.saturating_add(it.lent));
        let most_lent =
            u128::from(Debts::ceiling(charter.supply)).saturating_mul(MAX_SHARDS as u128);
        let can_lend = charter.founding.is_some_and(|it| it.level >= Level::EXPLICIT);
        if balances != lent.saturating_add(charter.supply.into())
            || lent > most_lent
            || loans().any(|it| it.repaid > 0 || !can_lend)
        {
            return Err(CharterError::Supply);
        }
        if !registry.verifiers.starts_with(&charter.main.0) {
            return Err(CharterError::Verifiers);
        }
        if registry.keys().chain([&charter.operator]).any(PublicKey::is_weak)
            || registry.repeats_a_key(charter.operator)
        {
            return Err(CharterError::Keys);
        }
        if !charter.limits.are_workable() {
            return Err(CharterError::Limits);
        }
        if let Some(Founding { level, .. }) = charter.founding
            && !(Level::VERSIONED..=Level::highest()).contains(&level)
        {
            return Err(CharterError::Level(level));
        }
        Ok(Self { id: LedgerId(charter.hash()), charter })
    }

    /// The ledger's id.
    pub fn id(&self) -> LedgerId {
        self.id
    }

    /// The level that the ledger starts at.
    pub fn level(&self) -> Level {
        self.founding.map_or(Level::BASE, |founding| founding.level)
    }

    /// Where the buckets are at the start.
    pub fn map(&self) -> BucketMap {
        BucketMap::dealt(self.origins.len())
    }

    /// The state that `shard` starts from. One that is admitted later starts with nothing.
    pub fn origin(&self, shard: ShardId) -> Summary {
        let empty = || *State::empty(shard, self.map()).summary();
        self.origins.get(shard.index()).copied().unwrap_or_else(empty)
    }

    /// The header of height 0 for `shard`.
    pub fn header(&self, shard: ShardId) -> Header {
        let nothing = Tree::default().root();
        Header {
            ledger: self.id,
            prior_root: Hash::EMPTY,
            state: self.origin(shard),
            inputs: Hash::EMPTY,
            records: nothing,
            outbox: nothing,
            checkpoint: Hash::EMPTY,
        }
    }

    /// The header of height 0 for each of the first shards.
    pub fn headers(&self) -> impl Iterator<Item = Header> {
        self.registry.shards().map(|shard| self.header(shard))
    }
}

formats!(Charter = "genesis" versions 2);
