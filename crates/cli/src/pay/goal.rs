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

/// What a command waits for.
#[derive(Clone, Copy, clap::Args)]
pub(super) struct Wait {
    /// What to wait for. A payment is settled once it is both credited and final
    #[arg(long = "wait", value_name = "STAGE", value_enum, ignore_case = true)]
    #[arg(default_value_t = Goal::Settled)]
    pub(super) asked: Goal,
    /// With --wait acknowledged or final: do not wait for the payee too. The money may then come back
    #[arg(long)]
    pub(super) allow_in_flight: bool,
}

impl Wait {
    /// A payment between shards is acknowledged, and becomes final, whether or not its payee takes it.
    /// The payee can be closed until the money arrives, so every wait goes on until then.
    pub(super) fn goal(self) -> Goal {
        match self.asked {
            Goal::Acknowledged if !self.allow_in_flight => Goal::Credited,
            Goal::Final if !self.allow_in_flight => Goal::Settled,
            asked => asked,
        }
    }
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
