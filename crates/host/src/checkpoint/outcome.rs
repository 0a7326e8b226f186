//! What the jobs of the checkpoint lane come back with.

use kedge_committee::Position;
use kedge_shard::Parent;
use kedge_store::Result;

use super::{Copied, trial::Trial};
use crate::kind::Loaded;

pub(crate) enum CheckpointOutcome {
    Written(Result<Written>),
    /// A piece of a colleague's starting accounts has been taken in.
    Copied(Copied),
    /// With whether the member's own starting accounts have passed their check.
    Reread(bool),
    /// Part of a colleague's checkpoint has been taken in.
    Parsed,
    /// With a colleague's checkpoint, if that has passed its checks and is on the disk.
    Installed(Result<Option<(Loaded, Parent)>>),
}

/// What came of a member's own checkpoint.
pub(crate) enum Written {
    Done {
        newest: Parent,
        size_bytes: u64,
        /// The older checkpoint, if there are two.
        older: Option<Position>,
        /// The trial that is to go on, and the bytes that count towards the pause before any next step.
        trial: Option<Box<Trial>>,
        tried_bytes: u64,
    },
    /// There was no room to begin.
    NoRoom,
    /// The checkpoint that it builds on has gone, has been replaced, or does not load.
    Orphaned,
}

impl CheckpointOutcome {
    /// Whether a colleague's checkpoint has failed its checks. The fault may be in our own starting accounts.
    pub(crate) fn is_unusable(&self) -> bool {
        matches!(self, Self::Installed(Ok(None)))
    }
}
