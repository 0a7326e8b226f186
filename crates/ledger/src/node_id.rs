//! The names of a ledger's processes.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{PublicKey, Registry, SEATS, Seat, ShardId, VerifierId};

/// One process of a ledger. Its certificate is issued to this name.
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
    SerializeDisplay,
    DeserializeFromStr,
)]
pub enum NodeId {
    /// A member of the main shard, which is also the verifier with its seat's number.
    #[display("main-{_0}")]
    Main(Seat),
    /// A member of a shard's committee.
    #[display("shard-{_0}-{_1}")]
    Shard(ShardId, Seat),
    /// A verifier that is nothing else, and so numbered from five.
    #[display("verifier-{_0}")]
    Verifier(VerifierId),
}

/// Text that names no node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a node's name, such as main-0, shard-12-4 or verifier-5")]
pub struct BadNodeName(String);

impl NodeId {
    /// The node that does the work of `verifier`.
    pub fn of_verifier(verifier: VerifierId) -> Self {
        Seat::new(verifier.get()).map_or(Self::Verifier(verifier), Self::Main)
    }

    /// Which verifier this is, if any.
    pub fn verifier(self) -> Option<VerifierId> {
        match self {
            Self::Main(seat) => VerifierId::new(seat.get()).ok(),
            Self::Shard(..) => None,
            Self::Verifier(verifier) => Some(verifier),
        }
    }

    /// Its seat, if it is in a committee.
    pub fn seat(self) -> Option<Seat> {
        match self {
            Self::Main(seat) | Self::Shard(_, seat) => Some(seat),
            Self::Verifier(_) => None,
        }
    }

    /// The member at `seat` of this node's committee, if it is in one.
    pub fn colleague(self, seat: Seat) -> Option<Self> {
        match self {
            Self::Main(_) => Some(Self::Main(seat)),
            Self::Shard(shard, _) => Some(Self::Shard(shard, seat)),
            Self::Verifier(_) => None,
        }
    }

    /// The seat of `other`, if that is another member of this node's committee.
    pub fn seat_of(self, other: Self) -> Option<Seat> {
        other.seat().filter(|&seat| other != self && self.colleague(seat) == Some(other))
    }
}

impl FromStr for NodeId {
    type Err = BadNodeName;

    fn from_str(name: &str) -> Result<Self, BadNodeName> {
        let parse = || match name.split('-').collect::<Vec<_>>()[..] {
            ["main", seat] => Some(Self::Main(seat.parse().ok()?)),
            ["shard", shard, seat] => Some(Self::Shard(shard.parse().ok()?, seat.parse().ok()?)),
            ["verifier", verifier] => Some(Self::of_verifier(verifier.parse().ok()?)),
            _ => None,
        };
        parse().filter(|node| node.to_string() == name).ok_or_else(|| BadNodeName(name.into()))
    }
}

impl Registry {
    /// Every node: the main shard's, then each shard's, then the other verifiers.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let members = self.shards().flat_map(|id| Seat::ALL.map(|seat| NodeId::Shard(id, seat)));
        let verifiers = VerifierId::first(self.verifiers.len()).skip(SEATS).map(NodeId::Verifier);
        Seat::ALL.map(NodeId::Main).into_iter().chain(members).chain(verifiers)
    }

    /// The key that `node` signs with.
    pub fn key(&self, node: NodeId) -> Option<PublicKey> {
        match node {
            NodeId::Shard(shard, seat) => Some(self.committee(shard)?.0[seat.index()]),
            NodeId::Main(_) | NodeId::Verifier(_) => self.verifier(node.verifier()?),
        }
    }
}
