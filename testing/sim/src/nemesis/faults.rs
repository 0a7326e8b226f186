//! The kinds of fault, each with its name in the report. A seed draws them in this order.

use strum::{Display, VariantArray};

use crate::world::Cue;

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Fault {
    Crash,
    PowerLoss,
    #[strum(to_string = "power_loss_majority")]
    PowerLossOfMajority,
    #[strum(to_string = "power_loss_committee")]
    PowerLossOfCommittee,
    #[strum(to_string = "power_loss_all")]
    PowerLossOfAll,
    Pause,
    HandOver,
    /// The followers' disks stall, so that no heir catches up and the leader has to carry on.
    #[strum(to_string = "hand_over_futile")]
    FutileHandOver,
    /// A leader with a slow clock is cut off, and replaced at once. All through that, every member
    /// is asked for the newest state: the old leader, and the new one as soon as it is elected.
    Usurpation,
    /// Four members lose power, and the operator names the fifth as switched off. It may be only
    /// cut off, and one of the four may come back with a damaged disk.
    SwitchedOff,
    #[strum(to_string = "partition_node")]
    Isolation,
    /// A node and one colleague are cut off from the other three.
    #[strum(to_string = "partition_minority")]
    Split,
    /// A whole committee is cut off from the rest of the ledger.
    #[strum(to_string = "partition_committee")]
    Exile,
    #[strum(to_string = "partition_one_way")]
    OneWay,
    /// A node loses some or all of its links to other committees, and keeps those to its own.
    #[strum(to_string = "partition_some_links")]
    LostLinks,
    #[strum(to_string = "lossy_network")]
    Loss,
    #[strum(to_string = "slow_network")]
    Delay,
    #[strum(to_string = "duplicating_network")]
    Duplication,
    #[strum(to_string = "hint_false")]
    FalseHint,
    ClockJump,
    ClockDrift,
    #[strum(to_string = "disk_old")]
    OldDisk,
    #[strum(to_string = "disk_empty")]
    EmptyDisk,
    #[strum(to_string = "index_lost")]
    LostIndex,
    #[strum(to_string = "disk_bit_flip")]
    BitFlip,
    #[strum(to_string = "disk_full")]
    FullDisk,
    #[strum(to_string = "disk_failed_sync")]
    FailedSync,
    #[strum(to_string = "disk_slow")]
    SlowDisk,
    #[strum(to_string = "processor_slow")]
    SlowProcessor,
    /// Only a bare majority takes the leader's next entries. Its two followers then lose their
    /// disks, and it is cut off: four members that know nothing of those entries are left.
    Amnesia,
    TamperingProver,
    TamperingMember,
    LyingVerifier,
    /// These two are like the tampering ones, and redo the hashes over what they have changed.
    ForgingProver,
    ForgingMember,
    /// A prover or a gatherer is killed, or loses power, in the middle of a proof.
    ProverLoss,
}

impl Fault {
    /// The moments at which it does most harm.
    pub(super) fn worst_cues(self) -> &'static [Cue] {
        match self {
            // Only the leader knows yet that the entry is committed.
            Self::Usurpation => &[Cue::Acknowledgement],
            Self::FutileHandOver => &[Cue::Delivery],
            Self::TamperingProver | Self::ForgingProver => &[Cue::Seal],
            Self::ProverLoss => &[Cue::Burn, Cue::Segment, Cue::Gathering, Cue::Proof],
            _ => &Cue::ALL,
        }
    }
}
