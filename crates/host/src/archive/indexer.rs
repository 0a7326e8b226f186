//! Writing and merging the index's files, and filling its gaps from the archive.
//!
//! That has a lane of its own, so no block waits for it on the way to the archive.

use std::sync::Arc;

use kedge_service::Counter;
use kedge_store::Disk;

use crate::{Lane, effect::Outlet, history::History};

/// The result of one of the indexer's jobs.
pub(crate) struct Indexed {
    blocks: u64,
    has_written: bool,
}

pub(super) struct Indexer {
    history: Arc<History>,
    disk: Arc<dyn Disk>,
    /// The index leaves this much of the disk free.
    reserve_bytes: u64,
    is_busy: bool,
    may_have_work: bool,
    /// After a start, nothing is written until all is indexed or memory is full. So a member that has
    /// lost its index does not wait for a slow disk's syncs before it answers.
    may_write: bool,
}

impl Indexer {
    pub(super) fn new(history: Arc<History>, disk: Arc<dyn Disk>, reserve_bytes: u64) -> Self {
        Self { history, disk, reserve_bytes, is_busy: false, may_have_work: true, may_write: false }
    }

    /// The archive has changed, or it is time to try again what has failed.
    pub(super) fn wake(&mut self) {
        self.may_have_work = true;
    }

    pub(super) fn handle_indexed(&mut self, outlet: &mut Outlet, indexed: &Indexed) {
        outlet.counters.add(Counter::RecordsMended, indexed.blocks);
        self.is_busy = false;
        self.may_have_work |= indexed.blocks > 0 || indexed.has_written || !self.may_write;
        self.may_write |= indexed.blocks == 0;
    }

    /// The index should have every block up to `top`.
    pub(super) fn advance(&mut self, outlet: &mut Outlet, top: u64) {
        if self.is_busy || !self.may_have_work {
            return;
        }
        (self.is_busy, self.may_have_work) = (true, false);
        let (history, disk) = (self.history.clone(), self.disk.clone());
        let (reserve_bytes, may_write) = (self.reserve_bytes, self.may_write);
        outlet.run(Lane::Index, move |_| {
            if !may_write {
                return Indexed { blocks: history.index_more(top), has_written: false }.into();
            }
            let spare_bytes = disk.free_bytes().unwrap_or(0).saturating_sub(reserve_bytes);
            let (blocks, has_written) = history.tend_index(top, spare_bytes);
            Indexed { blocks, has_written }.into()
        });
    }
}
