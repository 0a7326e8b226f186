//! The kinds of fault, each with its name in the report. A seed draws them in this order.

use crate::sim::world::Cue;

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident = $name:literal,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Fault { $($(#[$doc])* $fault,)+ }

        impl Fault {
            pub(crate) const ALL: &[Self] = &[$(Self::$fault,)+];

            pub(crate) fn name(self) -> &'static str {
                match self { $(Self::$fault => $name,)+ }
            }
        }
    };
}

faults! {
    Crash = "crash",
    PowerLoss = "power_loss",
    PowerLossOfMajority = "power_loss_majority",
    PowerLossOfCommittee = "power_loss_committee",
    PowerLossOfAll = "power_loss_all",
    Pause = "pause",
    HandOver = "hand_over",
    /// The followers' disks stall, so that no heir catches up and the leader has to carry on.
    FutileHandOver = "hand_over_futile",
    /// A leader with a slow clock is cut off, and replaced at once. All through that, every member
    /// is asked for the newest state: the old leader, and the new one as soon as it is elected.
    Usurpation = "usurpation",
    /// The operator vouches for a disk, and is right.
    Vouch = "vouch",
    Isolation = "partition_node",
    /// A node and one colleague are cut off from the other three.
    Split = "partition_minority",
    /// A whole committee is cut off from the rest of the ledger.
    Exile = "partition_committee",
    OneWay = "partition_one_way",
    /// A node loses some or all of its links to other committees, and keeps those to its own.
    LostLinks = "partition_some_links",
    Loss = "lossy_network",
    Delay = "slow_network",
    Duplication = "duplicating_network",
    FalseHint = "hint_false",
    ClockJump = "clock_jump",
    ClockDrift = "clock_drift",
    OldDisk = "disk_old",
    EmptyDisk = "disk_empty",
    LostIndex = "index_lost",
    BitFlip = "disk_bit_flip",
    FullDisk = "disk_full",
    FailedSync = "disk_failed_sync",
    SlowDisk = "disk_slow",
    SlowProcessor = "processor_slow",
    /// Only a bare majority takes the leader's next entries. Its two followers then lose their
    /// disks, and it is cut off: four members that know nothing of those entries are left.
    Amnesia = "amnesia",
    TamperingProver = "tampering_prover",
    TamperingMember = "tampering_member",
    LyingVerifier = "lying_verifier",
}

impl Fault {
    /// The moment at which it does most harm, if it has one.
    pub(super) fn worst_cue(self) -> Option<Cue> {
        match self {
            // Only the leader knows yet that the entry is committed.
            Self::Usurpation => Some(Cue::Acknowledgement),
            Self::FutileHandOver => Some(Cue::Delivery),
            Self::TamperingProver => Some(Cue::Seal),
            _ => None,
        }
    }
}
