//! The level that a node must have before it sends each message.

use kedge_ledger::Level;

use crate::{Detour, Errand, Gossip, Message, Moving, ToShard};

impl Message {
    /// The lowest level at which every peer can read it. A node's links check this on sending.
    pub fn level(&self) -> Level {
        match self {
            Self::Gossip(Gossip::Roster(evidence)) => evidence.roster.level().max(Level::STRICT),
            Self::Shard(
                ToShard::FullPulse(_)
                | ToShard::ProveStreamed(..)
                | ToShard::StreamedSegment { .. }
                | ToShard::Moving(Moving::WantTime(_) | Moving::Time(..))
                | ToShard::Detour(Detour {
                    errand: Errand::Moving(Moving::WantTime(_) | Moving::Time(..)),
                    ..
                }),
            ) => Level::VERSIONED,
            Self::Shard(ToShard::Preloading(_)) | Self::Preload(_) => Level::EXPLICIT,
            Self::Deposit(deposit) => deposit.level(),
            Self::Committee(message) => message.level(),
            Self::CatchUp(_)
            | Self::Shard(_)
            | Self::Main(_)
            | Self::Verifier(_)
            | Self::Gossip(_)
            | Self::Reach(_)
            | Self::NewestAnchor(_)
            | Self::Probe(_)
            | Self::Relayed(_) => Level::STRICT,
        }
    }
}
