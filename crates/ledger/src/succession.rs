//! How a node's key is replaced, and how a main seat's old keys come to count for nothing.
//!
//! [`Clause::Key`](crate::Clause::Key) puts the new key in the roster, and the main shard takes no
//! other from then on. For a shard's member or a verifier, that is all.
//!
//! Main blocks are checked without the roster, so a signature by a new main key carries its
//! [`Mandate`]. Receipts that the old key certified may still be on their way. Once they have all
//! arrived, [`Clause::Strike`](crate::Clause::Strike) makes every shard refuse that key.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certified, Edition, Generation, Height, LedgerId, MAX_AMENDMENTS, NodeId, PublicKey, SEATS,
    Seat, SecretKey, Signature, at_most, formats,
};

/// That `node` signs with `key` from `edition` on. It is what a [`Mandate`] signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// Whose key it is.
    pub node: NodeId,
    /// The edition of the roster that brings the key.
    pub edition: Edition,
    /// The new key.
    pub key: PublicKey,
}

/// The operator's word for a node's new key. Anybody can check it against the genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mandate {
    /// The edition of the roster that brings the key.
    pub edition: Edition,
    /// The new key.
    pub key: PublicKey,
    /// The operator's signature over the [`Succession`].
    pub signature: Signature,
}

impl Mandate {
    /// Signs `succession` as the operator.
    pub fn new(ledger: LedgerId, succession: Succession, operator: &SecretKey) -> Self {
        let Succession { edition, key, .. } = succession;
        Self { edition, key, signature: operator.sign(ledger, &succession) }
    }

    /// What its signature must cover, if it is for `node`.
    pub fn succession(&self, node: NodeId) -> Succession {
        Succession { node, edition: self.edition, key: self.key }
    }
}

impl Generation {
    /// Before level 3 a generation was a time in milliseconds, and all of those are below this.
    const FIRST_KEYED: u64 = 1 << 48;

    /// The generation of the machine whose key `edition` brought.
    pub fn of_key(edition: Edition) -> Self {
        Self(Self::FIRST_KEYED.saturating_add(edition.0))
    }

    /// The edition that brought this generation's key. It is 0 for a node's first key.
    pub fn key_edition(self) -> Edition {
        Edition(self.0.saturating_sub(Self::FIRST_KEYED))
    }
}

/// For each main seat, the edition that brought some key of it. Its earlier keys are *retired*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MainKeys(pub [Edition; SEATS]);

impl MainKeys {
    /// The keys that go with the least generations in a roster, or in a cluster file.
    pub fn of_generations(least: &BTreeMap<NodeId, Generation>) -> Self {
        let generation = |seat| least.get(&NodeId::Main(seat)).copied().unwrap_or_default();
        Self(Seat::ALL.map(|seat| generation(seat).key_edition()))
    }

    /// The seats that signed `main` with a key from before these.
    pub fn retired_signers(self, main: &Certified) -> impl Iterator<Item = Seat> {
        let seats = main.signatures.0.iter().map(|&(seat, _)| seat);
        seats.filter(move |&seat| main.key_edition(seat) < self.0[seat.index()])
    }

    /// Whether no key from before these has signed `main`. It checks no signature.
    pub fn admit(self, main: &Certified) -> bool {
        self.retired_signers(main).next().is_none()
    }

    /// The later of these and `other`, seat by seat.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self(Seat::ALL.map(|seat| self.0[seat.index()].max(other.0[seat.index()])))
    }

    /// Whether these retire every key that `other` does.
    pub fn cover(self, other: Self) -> bool {
        self.with(other) == self
    }
}

/// The strikes that a shard has executed. Each has its block, so that the block can be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Strikes(
    #[borsh(deserialize_with = "at_most::<MAX_AMENDMENTS, _>")] Vec<(Height, MainKeys)>,
);

impl Strikes {
    /// The shard refuses the main keys from before these.
    pub fn keys(&self) -> MainKeys {
        self.0.last().map(|&(_, keys)| keys).unwrap_or_default()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Strikes the keys from before `keys` in the block at `height`, and tells whether that is news.
    pub(crate) fn add(&mut self, height: Height, keys: MainKeys) -> bool {
        let is_news = !self.keys().cover(keys) && self.0.len() < MAX_AMENDMENTS;
        if is_news {
            self.0.push((height, self.keys().with(keys)));
        }
        is_news
    }

    /// Forgets those of the blocks after `height`.
    pub(crate) fn rewind(&mut self, height: Height) {
        self.0.retain(|&(struck_at, _)| struck_at <= height);
    }
}

formats!(Succession = "succession", Strikes = "strikes");
