//! Naming a committee, whether it is a shard's or the main shard's.

use kedge_ledger::{NodeId, Seat, ShardId};

/// Five members that share a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Committee {
    Main,
    Shard(ShardId),
}

impl Committee {
    pub(crate) fn of(node: NodeId) -> Option<Self> {
        match node {
            NodeId::Main(_) => Some(Self::Main),
            NodeId::Shard(shard, _) => Some(Self::Shard(shard)),
            NodeId::Verifier(_) => None,
        }
    }

    pub(crate) fn members(self) -> [NodeId; 5] {
        Seat::ALL.map(|seat| match self {
            Self::Main => NodeId::Main(seat),
            Self::Shard(shard) => NodeId::Shard(shard, seat),
        })
    }
}
