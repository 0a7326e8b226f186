//! A shard's index: two tables of sorted runs, whose [rows] are derived from final blocks.
//!
//! Blocks may be added in any order. One that is not added is a gap, whatever the reason, and a lookup
//! that needs it is refused. Keys have a table of their own, so that their filters, which every keyed
//! payment probes, share no memory with those of accounts.

mod keys;
mod line;
mod lookups;
mod packing;
mod rows;
mod standings;
mod stored;

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use kedge_ledger::{Genesis, ShardId};
use kedge_shard::AnchoredBlock;
use kedge_store::{
    Disk, Result, Settings, StoreError,
    objects::ObjectError,
    runs::{Batch, Table},
};

pub(crate) use self::stored::RunRow;
pub(super) use self::{
    lookups::{Lookups, Miss},
    rows::timed,
};

/// New blocks are added until so many times the buffer's size waits to be written.
const MOST_BUFFERS: u64 = 8;

pub(super) struct Index {
    shard: ShardId,
    lines: Table,
    keys: Table,
    place: Option<stored::Place>,
    stored: parking_lot::Mutex<stored::StoredRuns>,
    /// Whether the doubted runs have been built again, but for blocks that are pruned or written off.
    is_rebuilt: AtomicBool,
    buffer_bytes: u64,
    /// Failures of the disk that cost no file.
    failures: AtomicU64,
}

impl Index {
    pub(super) fn open(
        (genesis, shard): (&Genesis, ShardId),
        (disk, place): (&Arc<dyn Disk>, Option<stored::Place>),
        settings: &Settings,
    ) -> Result<Self> {
        let owner = (genesis.id(), shard, rows::VERSION);
        let owner = borsh::to_vec(&owner).expect("writing to memory cannot fail");
        let open = |name, layout| Table::open(disk.clone(), name, &owner, layout);
        Ok(Self {
            shard,
            lines: open("index-lines", settings.lines_layout())?,
            keys: open("index-keys", settings.index_layout(settings.index_key_cache_bytes))?,
            place,
            stored: Default::default(),
            is_rebuilt: false.into(),
            buffer_bytes: settings.index_memtable_bytes,
            failures: AtomicU64::new(0),
        })
    }

    /// Makes a block's rows readable, with no use of the disk. If the disk is far behind, the block
    /// is left as a gap, so that payments never wait for the index.
    pub(super) fn add(&self, anchored: &AnchoredBlock) {
        let height = anchored.block.header.height().0;
        let add = |table: &Table, rows: fn(&AnchoredBlock) -> Batch| {
            if self.takes_more(table) && table.first_missing_from(height) == height {
                table.add(rows(anchored));
            }
        };
        add(&self.keys, keys::rows);
        add(&self.lines, rows::lines);
    }

    /// Whether memory has room for old blocks, beside new ones.
    pub(super) fn has_room(&self) -> bool {
        self.tables().all(Table::has_room)
    }

    /// Whether memory could take an old block out of turn, and still have room for new ones.
    pub(super) fn is_half_free(&self) -> bool {
        self.tables().all(|it| it.buffered_bytes() / (MOST_BUFFERS / 2) < self.buffer_bytes)
    }

    /// The rows that wait to be written.
    pub(super) fn buffered_bytes(&self) -> u64 {
        self.tables().map(Table::buffered_bytes).sum()
    }

    /// Whether memory has room for any block at all.
    pub(super) fn has_any_room(&self) -> bool {
        self.tables().all(|it| self.takes_more(it))
    }

    /// The highest gap that is not above `height`, or else 0.
    pub(super) fn last_missing_through(&self, height: u64) -> u64 {
        self.tables().map(|table| table.last_missing_through(height)).fold(0, u64::max)
    }

    /// The lowest block from `height` on whose keys are not on this disk.
    pub(super) fn first_keyless_from(&self, height: u64) -> u64 {
        self.keys.first_missing_from(height)
    }

    pub(super) fn keys(&self) -> &Table {
        &self.keys
    }

    /// Does a step of writing or merging in each table, and tells whether either had any to do. The
    /// index can be built again, so a failure is only logged and counted.
    pub(super) fn maintain(&self, pruned: u64, spare_bytes: u64) -> bool {
        let mut has_worked = false;
        for table in self.tables() {
            table.expire(pruned);
            match table.maintain(spare_bytes) {
                Ok(had_work) => has_worked |= had_work,
                Err(error) => self.handle_failure(&error),
            }
        }
        has_worked
    }

    pub(super) fn damage_found(&self) -> u64 {
        let failures = self.failures.load(Ordering::Relaxed);
        self.tables().map(Table::damage_found).fold(failures, u64::saturating_add)
    }

    pub(super) fn filter_bytes(&self) -> u64 {
        self.tables().map(Table::filter_bytes).sum()
    }

    fn handle_failure(&self, error: &StoreError) {
        // The object store's failures have their own alarms, and say nothing of this disk.
        if object_error(error).is_some() {
            return;
        }
        tracing::error!(%error, "the index has failed");
        self.failures.fetch_add(matches!(error, StoreError::Io { .. }).into(), Ordering::Relaxed);
    }

    fn takes_more(&self, table: &Table) -> bool {
        table.buffered_bytes() / MOST_BUFFERS < self.buffer_bytes
    }

    fn tables(&self) -> impl Iterator<Item = &Table> {
        [&self.keys, &self.lines].into_iter()
    }
}

/// The object store's failure, if that is what `error` comes from.
fn object_error(error: &StoreError) -> Option<&ObjectError> {
    let StoreError::Io { source, .. } = error else { return None };
    source.get_ref()?.downcast_ref()
}
