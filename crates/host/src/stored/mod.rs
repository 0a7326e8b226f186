//! History in the object store. See docs/internals/history.md.
//!
//! No payment waits for the store: every call to it is in a lane that nothing else uses. In a ledger
//! with no store, none of this runs.

mod adoptions;
mod bases;
mod chore;
mod comparison;
mod courier;
mod depositor;
mod depot;
mod gate;
mod hedging;
mod inspector;
mod keeper;
mod lookout;
mod marker;
mod offload;
mod parity;
mod parts;
mod progress;
mod rebuilder;
mod salvage;
mod scrub;
mod sharing;
mod shelf;
mod spool_scrub;
mod sync;
mod unset;
mod upload;
mod witnesses;

use std::sync::Arc;

use kedge_ledger::{Genesis, Seat, ShardId};
use kedge_store::{
    Disk,
    objects::{self, Objects},
};

pub(crate) use self::{
    keeper::{Horizons, Keeper, Sight, StoreOutcome},
    salvage::Salvage,
    shelf::{Records, Shelf},
};
pub use self::{
    rebuilder::{RebuildError, Rebuilder},
    salvage::Deposits,
};
use crate::kind::Kind;

/// Where a member keeps things.
#[derive(Clone)]
pub struct Storage {
    /// Its own.
    pub disk: Arc<dyn Disk>,
    /// What it shares with its committee, if anything.
    pub objects: Option<Arc<dyn Objects>>,
}

/// Whether the store has a block of this committee, which therefore is not new. `None` is the main shard.
pub fn has_stored_blocks(
    objects: Arc<dyn Objects>,
    genesis: Arc<Genesis>,
    shard: Option<ShardId>,
) -> objects::Result<bool> {
    let shelf = Shelf::new(Kind { genesis, shard }, objects);
    Ok(!shelf.objects.folders(&shelf.name("blocks"))?.is_empty())
}

/// The object in which a shard's member reports its progress. Only that member changes it.
pub fn name_of_word(genesis: Arc<Genesis>, shard: ShardId, seat: Seat) -> String {
    format!("{}/members/{seat}", shelf::root_of(&Kind { genesis, shard: Some(shard) }))
}

impl From<Arc<dyn Disk>> for Storage {
    fn from(disk: Arc<dyn Disk>) -> Self {
        Self { disk, objects: None }
    }
}
