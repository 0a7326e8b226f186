//! What the jobs of the checkpoint lane come back with.

use kedge_committee::Position;
use kedge_store::Result;

use crate::kind::Loaded;

pub(crate) enum CheckpointOutcome {
    /// With the position of the older checkpoint if there are two, and the size of the new one.
    /// It has neither if there was no room to begin.
    Written(Result<Option<(Option<Position>, u64)>>),
    /// With a colleague's checkpoint, if that has passed its checks and is on the disk.
    Installed(Result<Option<Loaded>>),
}
