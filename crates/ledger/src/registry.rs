//! Whose signatures count.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::Path;

use crate::{
    Certified, EvidenceError, Format, Genesis, LedgerId, MAJORITY, MAX_SHARDS, PublicKey, SEATS,
    Seat, ShardId, Signature, SignatureBatch, VerifierId, at_most, formats,
};

/// The keys of a committee's members, by seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitteeKeys(pub [PublicKey; SEATS]);

/// Signatures over one value from a majority of a committee: exactly three, in order of seat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quorum(#[borsh(deserialize_with = "at_most::<SEATS, _>")] pub Vec<(Seat, Signature)>);

/// Why some signatures are not a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// There are too few, or too many.
    #[error("there are {0} signatures instead of {MAJORITY}")]
    Count(usize),
    /// A seat is repeated, or out of order.
    #[error("a seat is repeated or out of order")]
    Seats,
    /// One of them is not that seat's signature over this value.
    #[error("a signature is not valid")]
    Signature,
}

impl Quorum {
    /// The first three signatures by seat, if there are that many.
    pub fn gather(by_seat: &[Option<Signature>; SEATS]) -> Option<Self> {
        let signed = Seat::ALL.into_iter().filter_map(|seat| Some((seat, by_seat[seat.index()]?)));
        let chosen: Vec<_> = signed.take(MAJORITY).collect();
        (chosen.len() == MAJORITY).then_some(Self(chosen))
    }

    /// Three valid signatures over `value`, if there are that many. Invalid ones are taken out.
    pub fn gather_valid(
        ledger: LedgerId,
        keys: &CommitteeKeys,
        value: &impl Format,
        by_seat: &mut [Option<Signature>; SEATS],
    ) -> Option<Self> {
        let quorum = Self::gather(by_seat)?;
        if quorum.check(ledger, keys, value).is_ok() {
            return Some(quorum);
        }
        for seat in Seat::ALL {
            by_seat[seat.index()].take_if(|it| !keys.0[seat.index()].signed(ledger, value, *it));
        }
        Self::gather(by_seat)
    }

    /// Checks that a majority of `keys` signed `value`.
    pub fn check(
        &self,
        ledger: LedgerId,
        keys: &CommitteeKeys,
        value: &impl Format,
    ) -> Result<(), QuorumError> {
        let mut batch = SignatureBatch::new(ledger);
        self.check_later(keys, value, &mut batch)?;
        batch.all_valid().then_some(()).ok_or(QuorumError::Signature)
    }

    /// Checks who signed, and leaves the signatures themselves to `batch`.
    pub(crate) fn check_later(
        &self,
        keys: &CommitteeKeys,
        value: &impl Format,
        batch: &mut SignatureBatch,
    ) -> Result<(), QuorumError> {
        if self.0.len() != MAJORITY {
            return Err(QuorumError::Count(self.0.len()));
        }
        if !self.0.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(QuorumError::Seats);
        }
        for &(seat, signature) in &self.0 {
            batch.add(keys.0[seat.index()], value, signature);
        }
        Ok(())
    }
}

/// The committees and verifiers of a ledger. It grows as part of the [`Roster`](crate::Roster).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registry {
    /// By shard.
    #[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")]
    pub committees: Vec<CommitteeKeys>,
    /// By verifier. The main shard's members come first, by seat.
    #[borsh(deserialize_with = "at_most::<4096, _>")]
    pub verifiers: Vec<PublicKey>,
}

impl Registry {
    /// Every shard, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        ShardId::first(self.committees.len())
    }

    /// The keys of `shard`'s committee.
    pub fn committee(&self, shard: ShardId) -> Option<&CommitteeKeys> {
        self.committees.get(shard.index())
    }

    /// The key of `verifier`.
    pub fn verifier(&self, verifier: VerifierId) -> Option<PublicKey> {
        self.verifiers.get(verifier.index()).copied()
    }

    /// Whether any two nodes share a key, or one has the operator's.
    pub(crate) fn repeats_a_key(&self, operator: PublicKey) -> bool {
        let mut seen = BTreeSet::from([operator]);
        !self.keys().all(|key| seen.insert(*key))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.committees.iter().flat_map(|keys| &keys.0).chain(&self.verifiers)
    }
}

/// Shows which keys a shard has, to someone who knows only the genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    /// The committee's keys.
    pub keys: CommitteeKeys,
    /// From the keys to the main block's registry. Its position is the shard's number.
    pub path: Path,
    /// A main block from after the shard was admitted.
    pub main: Certified,
}

impl Enrolment {
    /// Checks that these are the keys of `shard`.
    pub fn check(&self, genesis: &Genesis, shard: ShardId) -> Result<(), EvidenceError> {
        if u64::from(self.path.position) != shard.get() {
            return Err(EvidenceError::WrongPosition);
        }
        if self.path.root(self.keys.leaf())? != self.main.block.registry {
            return Err(EvidenceError::NotInMainBlock);
        }
        self.main.check(genesis)
    }
}

formats!(CommitteeKeys = "committee", PublicKey = "verifier", Registry = "registry");
