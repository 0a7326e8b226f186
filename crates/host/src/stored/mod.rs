//! History in the object store. See docs/internals/history.md.
//!
//! No payment waits for the store: every call to it is in a lane that nothing else uses. A member with
//! no store has none of this.

mod adoptions;
mod bases;
mod chore;
mod gate;
mod inspector;
mod keeper;
mod offload;
mod progress;
mod rebuilder;
mod scrub;
mod sharing;
mod shelf;
mod sync;
mod upload;

use std::sync::Arc;

use kedge_store::{Disk, objects::Objects};

pub use self::rebuilder::{RebuildError, Rebuilder};
pub(crate) use self::{
    gate::Gate,
    keeper::{Horizons, Keeper, Sight, StoreOutcome},
    shelf::{Records, Shelf},
};

/// Where a member keeps things.
#[derive(Clone)]
pub struct Storage {
    /// Its own.
    pub disk: Arc<dyn Disk>,
    /// What it shares with its committee, if anything.
    pub objects: Option<Arc<dyn Objects>>,
}

impl From<Arc<dyn Disk>> for Storage {
    fn from(disk: Arc<dyn Disk>) -> Self {
        Self { disk, objects: None }
    }
}
