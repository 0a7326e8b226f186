//! The calls that change a table.

mod export;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::catalog::{Catalog, Entry, size_bytes};
use super::merge::{DRAFT, Merge, MergeError};
use super::run::{Label, Run, Source};
use super::{Batch, Layout, StoredRun};
use crate::disk::{is_damage, is_device_error, remove_if_present};
use crate::error::About;
use crate::{Disk, Result, StoreError};

/// Added to the name of a run while it comes back from the object store.
const FETCHED: &str = ".fetched";

/// The runs of one kind of row. Share it by reference: neither reading nor adding waits for a write to the disk.
pub struct Table {
    disk: Arc<dyn Disk>,
    pub(super) name: &'static str,
    pub(super) owner: Vec<u8>,
    layout: Layout,
    /// Nobody holds this lock across a call to the disk.
    catalog: Mutex<Arc<Catalog>>,
    /// The merge of files that is under way. Maintenance holds this lock.
    merge: Mutex<Option<Merge>>,
    damage_found: AtomicU64,
}

impl Table {
    /// Opens the files `NAME-FIRST-LAST` on `disk`. `owner` is any bytes that say whose rows these
    /// are, and in what format. A file that was written for another owner counts as damaged.
    pub fn open(
        disk: Arc<dyn Disk>,
        name: &'static str,
        owner: &[u8],
        layout: Layout,
    ) -> Result<Self> {
        layout.check()?;
        let files = disk.list().about("the data folder")?;
        let (catalog, merge, damage_found) = Default::default();
        let table =
            Self { disk, name, owner: owner.to_vec(), layout, catalog, merge, damage_found };
        let parse = |file: &str| Label::parse(name, owner, file).filter(|it| it.heights.start > 0);
        let is_draft = |file: &&String| {
            file.strip_suffix(DRAFT).or(file.strip_suffix(FETCHED)).and_then(parse).is_some()
        };
        let doomed = files.iter().filter(is_draft).cloned().collect();
        let mut catalog = Catalog { doomed, ..Catalog::default() };

        // A merge that was cut short leaves its inputs beside its output, which sorts before them.
        let mut labels = Vec::from_iter(files.iter().filter_map(|file| parse(file)));
        labels.sort_by_key(|it| (it.heights.start, u64::MAX - it.heights.end));
        for label in labels {
            let is_wanted = catalog.overlapping(&label.heights).is_empty();
            match is_wanted.then(|| table.open_run(label.clone())) {
                Some(Ok(run)) => catalog.insert(Entry { run, filter: None }),
                Some(Err(error)) if !is_loss(&error) => return Err(error).about(&label.name),
                Some(Err(_)) | None => {
                    table.damage_found.fetch_add(is_wanted.into(), Ordering::Relaxed);
                    catalog.doomed.push(label.name);
                }
            }
        }
        *table.catalog.lock() = Arc::new(catalog);
        Ok(table)
    }

    /// The lowest height that has not been added, and is not below `height`.
    pub fn first_missing_from(&self, height: u64) -> u64 {
        self.catalog.lock().covered.first_absent_from(height.max(1))
    }

    /// The highest height that has not been added, and is not above `height`, or else 0.
    pub fn last_missing_through(&self, height: u64) -> u64 {
        self.catalog.lock().covered.last_absent_through(height)
    }

    /// The size of the runs that are only in memory.
    pub fn buffered_bytes(&self) -> u64 {
        self.catalog().buffered_bytes()
    }

    /// The size of the filters that are in memory.
    pub fn filter_bytes(&self) -> u64 {
        let catalog = self.catalog();
        let loaded = catalog.entries.iter().filter(|it| it.filter.is_some());
        loaded.map(|it| it.run.filter_bytes()).sum()
    }

    /// How many runs have turned out to be damaged since the table was opened.
    pub fn damage_found(&self) -> u64 {
        self.damage_found.load(Ordering::Relaxed)
    }

    /// Whether memory has room for another batch. If not, [`maintain`](Self::maintain) makes some.
    pub fn has_room(&self) -> bool {
        self.buffered_bytes() < self.layout.buffer_bytes
    }

    /// Makes a block's rows readable, unless its height is there already. It uses no disk. Heights may
    /// come in any order, and a block with no rows must be added too.
    pub fn add(&self, batch: Batch) {
        let height = batch.height;
        if self.first_missing_from(height) != height {
            return;
        }
        let label = Label::new(self.name, &self.owner, height..height + 1);
        let run = batch.into_run(label, self.layout.page_bytes).expect("memory does not fail");
        let filter = run.load_filter().expect("memory does not fail");
        self.change(|catalog| {
            // Another thread may have added it meanwhile.
            if !catalog.covered.contains(height) {
                catalog.insert(Entry { run: run.into(), filter: Some(filter.into()) });
            }
        });
    }

    /// Drops the runs that have no height above `through`, and expects no more heights up to there.
    pub fn expire(&self, through: u64) {
        let _writer = self.merge.lock();
        self.change(|catalog| {
            catalog.expired = through;
            catalog.remove(|run| run.label.heights.end - 1 <= through);
        });
    }

    /// Drops the runs that lie within `heights`, which are a gap from now on.
    pub fn forget(&self, heights: &Range<u64>) {
        let is_within = |own: &Range<u64>| heights.start <= own.start && own.end <= heights.end;
        if self.catalog().overlapping(heights).iter().any(|it| is_within(it.heights())) {
            let _writer = self.merge.lock();
            self.change(|catalog| catalog.remove(|run| is_within(&run.label.heights)));
        }
    }

    /// Brings a run back from the object store, in place of any rows of its heights, and tells whether
    /// `spare_bytes` were enough for that. It waits for the store, and no other call waits for it.
    pub fn take_back(&self, stored: &StoredRun, spare_bytes: u64) -> Result<bool> {
        if stored.blob().size_bytes() > spare_bytes {
            return Ok(false);
        }
        let label = &stored.run.label;
        let draft = format!("{}{FETCHED}", label.name);
        let fetch = || {
            remove_if_present(&*self.disk, &draft)?;
            let (file, mut offset) = (self.disk.create(&draft)?, 0);
            for piece in stored.blob().pieces() {
                let piece = piece.map_err(io::Error::other)?;
                file.write_at(offset, &piece)?;
                file.sync()?;
                offset += piece.len() as u64;
            }
            io::Result::Ok(())
        };
        // A draft that stays is removed by the next start, or the next try.
        fetch().inspect_err(|_| drop(remove_if_present(&*self.disk, &draft))).about(&draft)?;

        let _writer = self.merge.lock();
        let overlaps =
            |own: &Range<u64>| own.start < label.heights.end && label.heights.start < own.end;
        self.change(|catalog| catalog.remove(|run| overlaps(&run.label.heights)));
        self.remove_doomed()?;
        let renamed = self.disk.rename(&draft, &label.name).and_then(|()| self.disk.sync_folder());
        let run = renamed.and_then(|()| self.open_run(label.clone())).about(&label.name)?;
        self.change(|catalog| catalog.insert(Entry { run, filter: None }));
        Ok(true)
    }

    /// Does some of the work that is due, and tells whether there was any. That is a flush of what
    /// is in memory and a step of a merge, each with a filter to load, so that none starves another.
    /// It does nothing that needs more than `spare_bytes` of the disk. After a failure it may be
    /// called again.
    pub fn maintain(&self, spare_bytes: u64) -> Result<bool> {
        let mut merge = self.merge.lock();
        self.remove_doomed()?;
        let flushed_bytes = self.flush(spare_bytes)?;
        let has_worked = flushed_bytes.is_some()
            | self.load_a_filter()?
            | self.merge_files(&mut merge, spare_bytes - flushed_bytes.unwrap_or(0))?
            | self.load_a_filter()?;
        self.remove_doomed()?;
        Ok(has_worked)
    }

    pub(super) fn catalog(&self) -> Arc<Catalog> {
        self.catalog.lock().clone()
    }

    /// Drops `run` if `error` shows that it is lost, so that its heights are added again.
    pub(super) fn handle_read_error(&self, run: &Arc<Run>, error: io::Error) -> StoreError {
        if !is_loss(&error) {
            return StoreError::io(&run.label.name, error);
        }
        self.change(|catalog| {
            self.damage_found.fetch_add(catalog.has(run).into(), Ordering::Relaxed);
            catalog.remove(|it| Arc::ptr_eq(it, run));
        });
        StoreError::Damaged { file: run.label.name.clone(), detail: error.to_string() }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Catalog) -> T) -> T {
        change(Arc::make_mut(&mut self.catalog.lock()))
    }

    fn open_run(&self, label: Label) -> io::Result<Arc<Run>> {
        let file = self.disk.open(&label.name)?;
        let size_bytes = file.size_bytes()?;
        let mut run = Run::open(label, Source::Open(file), size_bytes)?;
        if run.label.heights.end - run.label.heights.start >= self.layout.full_heights {
            run.source = Source::Closed(self.disk.clone(), run.label.name.as_str().into());
        }
        Ok(Arc::new(run))
    }

    /// It comes before any new file is made, since that may get the name of one that is doomed.
    fn remove_doomed(&self) -> Result<()> {
        while let Some(name) = self.catalog().doomed.first().cloned() {
            self.change(|catalog| catalog.doomed.remove(0));
            remove_if_present(&*self.disk, &name).about(&name)?;
        }
        Ok(())
    }

    /// Tells how many bytes left memory, if a flush was due.
    fn flush(&self, spare_bytes: u64) -> Result<Option<u64>> {
        let catalog = self.catalog();
        let due = catalog.next_flush(&self.layout).filter(|it| size_bytes(it) <= spare_bytes);
        let Some(inputs) = due else { return Ok(None) };
        let mut flush = self.new_merge(inputs);
        while !self.step(&mut flush)? {}
        Ok(Some(size_bytes(inputs)))
    }

    fn merge_files(&self, under_way: &mut Option<Merge>, spare_bytes: u64) -> Result<bool> {
        let catalog = self.catalog();
        // With room for two, it is not given up halfway just because other files grew meanwhile.
        let begin = || Some(self.new_merge(catalog.next_merge(&self.layout, spare_bytes / 2)?));
        let Some(mut merge) = under_way.take().or_else(begin) else { return Ok(false) };
        if merge.remaining_bytes > spare_bytes || !merge.inputs().all(|run| catalog.has(run)) {
            self.change(|catalog| catalog.doomed.push(merge.draft_name()));
        } else if !self.step(&mut merge)? {
            *under_way = Some(merge);
        }
        Ok(true)
    }

    fn new_merge(&self, inputs: &[Entry]) -> Merge {
        let heights = inputs[0].heights().start..inputs[inputs.len() - 1].heights().end;
        let runs = inputs.iter().map(|it| it.run.clone()).collect();
        Merge::new(Label::new(self.name, &self.owner, heights), self.layout.page_bytes, runs)
    }

    /// Tells whether the merge is over, and its run has taken the place of its inputs.
    fn step(&self, merge: &mut Merge) -> Result<bool> {
        let is_done = merge.step(&*self.disk, self.layout.step_bytes).map_err(|error| {
            // A draft that stays is removed by the next start, or the next try.
            drop(remove_if_present(&*self.disk, &merge.draft_name()));
            match error {
                MergeError::Input(run, error) => self.handle_read_error(&run, error),
                MergeError::Output(error) => StoreError::io(&merge.draft_name(), error),
            }
        })?;
        if is_done {
            let run = self.open_run(merge.label.clone()).about(&merge.label.name)?;
            self.change(|catalog| catalog.insert(Entry { run, filter: None }));
        }
        Ok(is_done)
    }

    /// Keeps the filters of the newest runs in memory, as far as the budget goes.
    fn load_a_filter(&self) -> Result<bool> {
        let wanted = self.change(|catalog| {
            let (mut budget_bytes, mut wanted) = (self.layout.filter_bytes, None);
            for entry in catalog.entries.iter_mut().rev().filter(|it| !it.run.is_in_memory()) {
                let Some(left_bytes) = budget_bytes.checked_sub(entry.run.filter_bytes()) else {
                    entry.filter = None;
                    continue;
                };
                budget_bytes = left_bytes;
                if entry.filter.is_none() && wanted.is_none() {
                    wanted = Some(entry.run.clone());
                }
            }
            wanted
        });
        let Some(run) = wanted else { return Ok(false) };
        let filter = run.load_filter().map_err(|error| self.handle_read_error(&run, error))?;
        self.change(|catalog| {
            if let Some(entry) = catalog.entries.iter_mut().find(|it| Arc::ptr_eq(&it.run, &run)) {
                entry.filter = Some(filter.into());
            }
        });
        Ok(true)
    }
}

/// A run can be built again, so one that the device fails to deliver is not waited for.
fn is_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound)
        || is_damage(error)
        || is_device_error(error)
}
