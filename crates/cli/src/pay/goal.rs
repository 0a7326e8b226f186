//! How far a command follows its payments.

use kedge_client::{Progress, Stage};

/// Within a shard a payment is credited before it is final, and between shards afterwards.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Goal {
    Acknowledged,
    Final,
    Credited,
    Settled,
}

impl Goal {
    /// The last stage that must be followed.
    pub(super) fn stage(self) -> Stage {
        match self {
            Self::Acknowledged => Stage::Acknowledged,
            Self::Final => Stage::Final,
            Self::Credited | Self::Settled => Stage::Credited,
        }
    }

    pub(super) fn needs_finality(self) -> bool {
        matches!(self, Self::Final | Self::Settled)
    }

    pub(super) fn is_reached_by(self, progress: &Progress) -> bool {
        progress.reached(self.stage()) && (progress.is_final || !self.needs_finality())
    }
}
