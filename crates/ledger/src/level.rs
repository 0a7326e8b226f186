//! Which values the nodes of a ledger may make, so that two builds can run side by side.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A set of inputs, log entries, messages and files. Each level includes all below it.
///
/// A build makes a value of a later level only once the [roster](crate::Roster::level) has that
/// level. Until then an earlier build can read all that it writes and sends.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Level(pub u8);

impl Default for Level {
    fn default() -> Self {
        Self::BASE
    }
}

impl Level {
    /// The level of a ledger whose genesis names none, until an amendment raises it. The first
    /// release is level 1, and a migration takes its ledgers to this.
    pub const BASE: Self = Self(2);
    /// A node's key can be replaced.
    pub const NEW_KEYS: Self = Self(3);
    /// The rules are stricter, and the roster, files and messages hold what it takes to keep them.
    pub const STRICT: Self = Self(4);
    /// The roster has the ledger's [`Policy`](crate::Policy), and formats have later versions.
    pub const VERSIONED: Self = Self(5);
    /// The ledger keeps debts, entries travel between shards, and records say what each leg did.
    /// Archives have annexes, proofs are preloaded, and clients have passes, probes and lazy questions.
    pub const EXPLICIT: Self = Self(6);

    /// The highest level that this build has.
    pub const fn highest() -> Self {
        Self::EXPLICIT
    }

    /// How far it is above [`BASE`](Self::BASE). The versions of a data folder and of the messages
    /// between nodes go up by as much.
    pub fn steps(self) -> u8 {
        self.0.saturating_sub(Self::BASE.0)
    }

    /// The level that is so many `steps` above [`BASE`](Self::BASE).
    pub fn after(steps: u8) -> Self {
        Self(Self::BASE.0.saturating_add(steps))
    }
}
