//! The index's runs in the object store.

use std::{
    ops::{ControlFlow, RangeInclusive},
    sync::{Arc, atomic::Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_store::{
    Heights,
    objects::{Objects, Result},
    runs::{Direction, Outline, Reader, RowId, StoredRun, Table},
};

use super::{Index, object_error, rows::Group};

/// What a member remembers of a stored run, and vouches for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunRow {
    is_of_keys: bool,
    outline: Outline,
    /// Whether it has a change to the map. A moved account's statement needs all of those.
    has_shifts: bool,
}

impl RunRow {
    /// Its last block.
    pub(crate) fn last(&self) -> u64 {
        self.outline.heights.end.saturating_sub(1)
    }
}

/// The store, and the folder in it that has the runs.
pub(super) type Place = (Arc<dyn Objects>, String);

/// Without a store a row has no run, and is only remembered.
pub(super) type StoredRuns = Arc<Vec<(RunRow, Option<StoredRun>)>>;

impl Index {
    pub(in crate::history) fn stored_rows(&self) -> Vec<RunRow> {
        self.stored().iter().map(|(row, _)| row.clone()).collect()
    }

    /// The last block whose keys are in a stored run, or else 0.
    pub(in crate::history) fn last_stored_key_block(&self) -> u64 {
        self.stored().iter().rfind(|(row, _)| row.is_of_keys).map_or(0, |(row, _)| row.last())
    }

    pub(in crate::history) fn copy_a_run(
        &self,
        through: u64,
        share: f64,
    ) -> Result<Option<RunRow>> {
        let Some((objects, folder)) = &self.place else { return Ok(None) };
        for is_of_keys in [false, true] {
            let table = self.table(is_of_keys);
            let Some(outline) = table.copy_oldest(through, (objects, folder), share)? else {
                continue;
            };
            let ids = RowId::within(outline.heights.start..=outline.heights.end.saturating_sub(1));
            let mut has_shifts = false;
            let scanned =
                Reader::new(table).scan(Group::Map.number(), ids, Direction::Ascending, |_| {
                    has_shifts = !is_of_keys;
                    ControlFlow::Break(())
                });
            if scanned.is_ok() {
                let row = RunRow { is_of_keys, outline, has_shifts };
                // It may replace one that was doubted.
                self.change_stored(|all| all.retain(|(own, _)| !row.has_rows_of(own)));
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Adds those of `rows` that bring anything new, drops what is `pruned`, and tells whether that changed any.
    pub(in crate::history) fn adopt(&self, rows: Vec<RunRow>, pruned: u64) -> bool {
        let known = self.stored();
        let is_known = |row: &RunRow| known.iter().any(|(own, _)| own.has_rows_of(row));
        // A run in an earlier format is dropped, and so is built again from the blocks.
        let open = |row: RunRow| match &self.place {
            None => Some((row, None)),
            Some((objects, folder)) => {
                let run = self.table(row.is_of_keys).stored(&row.outline, (objects, folder))?;
                Some((row, Some(run)))
            }
        };
        let new = rows.into_iter().filter(|row| row.last() > pruned && !is_known(row));
        let new = Vec::from_iter(new.filter_map(open));
        if new.is_empty() && known.iter().all(|(own, _)| own.last() > pruned) {
            return false;
        }
        self.change_stored(|all| {
            all.retain(|(own, _)| own.last() > pruned);
            all.extend(new);
            all.sort_by_key(|(row, _)| (row.outline.heights.start, row.is_of_keys));
        });
        true
    }

    /// Drops the rows here that a sound run in the store has too, but no keys after block `through`.
    pub(in crate::history) fn forget_stored(&self, through: u64) {
        for (row, run) in self.stored().iter() {
            if is_sound(run) && (!row.is_of_keys || row.last() <= through) {
                self.table(row.is_of_keys).forget(&row.outline.heights);
            }
        }
    }

    /// The sound runs of keys that end within `window`, and are only in the store. The newest is first.
    pub(in crate::history) fn absent_keys(&self, window: RangeInclusive<u64>) -> Vec<StoredRun> {
        let is_absent = |row: &RunRow| {
            row.is_of_keys
                && window.contains(&row.last())
                && self.keys.first_missing_from(row.outline.heights.start) <= row.last()
        };
        let stored = self.stored();
        let absent = stored.iter().rev().filter(|(row, run)| is_absent(row) && is_sound(run));
        absent.filter_map(|(_, run)| run.clone()).collect()
    }

    /// Tells whether the run of keys is on the disk again. The disk's failures are only counted.
    pub(in crate::history) fn take_back(&self, run: &StoredRun, spare_bytes: u64) -> Result<bool> {
        self.keys.take_back(run, spare_bytes).or_else(|error| {
            self.handle_failure(&error);
            object_error(&error).cloned().map_or(Ok(false), Err)
        })
    }

    pub(in crate::history) fn recheck_stored(&self) {
        for run in self.stored().iter().filter_map(|(_, run)| run.as_ref()) {
            // If it fails, the run stays doubted, and is built again from the blocks.
            drop(run.blob().recheck());
        }
    }

    pub(in crate::history) fn set_rebuilt(&self, is_rebuilt: bool) {
        self.is_rebuilt.store(is_rebuilt, Ordering::Relaxed);
    }

    pub(in crate::history) fn last_height_in(&self, name: &str) -> Option<u64> {
        self.tables().find_map(|table| table.last_height_in(name))
    }

    /// The highest height up to `height` that a table has neither here nor soundly stored, or else 0.
    pub(in crate::history) fn last_missing_anywhere(&self, height: u64) -> u64 {
        let stored = self.stored();
        let last_missing = |is_of_keys| {
            let mut covered = Heights::default();
            let own =
                stored.iter().filter(|(row, run)| row.is_of_keys == is_of_keys && is_sound(run));
            own.for_each(|(row, _)| covered.insert(row.outline.heights.clone()));
            let below = |&height: &u64| {
                let missing = self.table(is_of_keys).last_missing_through(height);
                Some(covered.last_absent_through(missing)).filter(|&it| it < height)
            };
            std::iter::successors(Some(height), below).last().unwrap_or(0)
        };
        last_missing(false).max(last_missing(true))
    }

    /// A reader of one table. With `reaches_store` it searches the stored runs that pass `is_needed`.
    pub(super) fn reader(
        &self,
        is_of_keys: bool,
        reaches_store: bool,
        is_needed: fn(&RunRow) -> bool,
    ) -> Reader<'_> {
        if !reaches_store {
            return Reader::new(self.table(is_of_keys));
        }
        let stored = self.stored();
        let own = stored.iter().filter(|(row, _)| row.is_of_keys == is_of_keys);
        // A doubted run would displace the rows that were built again, unless they have all its heights.
        let is_rebuilt = self.is_rebuilt.load(Ordering::Relaxed);
        let own = own.filter(|(_, run)| !is_rebuilt || is_sound(run));
        let own = own.filter_map(|(row, run)| Some((run.as_ref()?, is_needed(row))));
        Reader::with_stored(self.table(is_of_keys), own)
    }

    fn table(&self, is_of_keys: bool) -> &Table {
        if is_of_keys { &self.keys } else { &self.lines }
    }

    fn stored(&self) -> StoredRuns {
        self.stored.lock().clone()
    }

    fn change_stored(&self, change: impl FnOnce(&mut Vec<(RunRow, Option<StoredRun>)>)) {
        change(Arc::make_mut(&mut self.stored.lock()));
    }
}

impl RunRow {
    pub(super) fn has_shifts(&self) -> bool {
        self.has_shifts
    }

    fn has_rows_of(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.outline.heights, &other.outline.heights);
        self.is_of_keys == other.is_of_keys && own.start <= theirs.start && theirs.end <= own.end
    }
}

fn is_sound(run: &Option<StoredRun>) -> bool {
    run.as_ref().is_some_and(|run| !run.blob().is_doubted())
}
