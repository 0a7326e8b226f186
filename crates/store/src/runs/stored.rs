//! Full runs that a table has handed to the object store.
//!
//! To the table itself their heights are a gap, until it [takes them back](Table::take_back). Only a
//! [`Reader::with_stored`](super::Reader::with_stored) sees them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::catalog::{Catalog, Entry};
use super::filter::{Census, Line, line_of};
use super::page::{Paging, damage};
use super::run::{Label, Run, Source, lines_per_page, read_page};
use super::{PAGE_BYTES, Table};
use crate::objects::{self, Blob, BlobId, ObjectError, Objects};

/// A brief scan waits for the store about so often: for a second, if each wait is 30 ms.
pub(super) const BRIEF_TRIPS: u32 = 32;
/// A walk reads a page on each level of a tree, and a full run's has up to four.
const WALK_TRIPS: u32 = 4;
/// The filters of so many runs are probed in one round trip.
const PROBES_AT_ONCE: usize = 64;

/// What is remembered of a run in the store. Whoever has this can check every byte that comes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// Its blocks.
    pub heights: Range<u64>,
    blob: BlobId,
    /// It differs for another table, or another format.
    seed: u32,
    page_bytes: u32,
    filter_lines: u64,
    tree_pages: Range<u64>,
    earliest: Option<u64>,
}

/// A run in the store.
#[derive(Clone)]
pub struct StoredRun {
    pub(super) run: Arc<Run>,
    blob: Arc<Blob>,
}

impl StoredRun {
    /// Its bytes.
    pub fn blob(&self) -> &Blob {
        &self.blob
    }
}

impl Table {
    /// Copies the oldest full run to the store, unless it has a height above `through`. The table
    /// keeps it until it is told to [`forget`](Self::forget) it. See [`Blob::store`] for `share`.
    pub fn copy_oldest(
        &self,
        through: u64,
        (objects, folder): (&Arc<dyn Objects>, &str),
        share: f64,
    ) -> objects::Result<Option<Outline>> {
        let catalog = self.catalog();
        let runs = catalog.entries.iter().map(|it| &it.run);
        let mut old = runs.take_while(|run| run.label.heights.end - 1 <= through);
        let Some(run) = old.find(|run| matches!(run.source, Source::Closed(..))) else {
            return Ok(None);
        };
        // Damage must not be copied, and then vouched for.
        let checked = || {
            let (source, mut buffer) = (run.source.opened()?, Vec::new());
            for number in 0..run.tree_pages.end {
                read_page(&source, run.paging, number, &mut buffer)?;
            }
            if let Source::Open(file) = source { Ok(file) } else { Err(damage()) }
        };
        let file = checked()
            .map_err(|it| ObjectError::Unavailable(self.handle_read_error(run, it).to_string()))?;
        let folder = format!("{folder}/{}", run.label.name);
        Ok(Some(Outline {
            heights: run.label.heights.clone(),
            blob: Blob::store(objects.clone(), &folder, &*file, share)?.id(),
            seed: run.label.seed,
            page_bytes: run.paging.page_bytes as u32,
            filter_lines: run.filter_lines,
            tree_pages: run.tree_pages.clone(),
            earliest: run.census.earliest,
        }))
    }

    /// The run that this table, or a colleague's, has copied to `folder`, unless it is in another
    /// format. The store is not asked.
    pub fn stored(
        &self,
        outline: &Outline,
        (objects, folder): (&Arc<dyn Objects>, &str),
    ) -> Option<StoredRun> {
        let Outline { heights, blob, seed, page_bytes, filter_lines, tree_pages, earliest } =
            outline.clone();
        if heights.is_empty() || tree_pages.is_empty() || !PAGE_BYTES.contains(&(page_bytes as _)) {
            return None;
        }
        let label =
            Some(Label::new(self.name, &self.owner, heights)).filter(|it| it.seed == seed)?;
        let blob = Arc::new(Blob::at(objects.clone(), &format!("{folder}/{}", label.name), blob));
        let mut census = Census::default();
        census.earliest = earliest;
        let run = Run {
            paging: Paging { seed: label.seed, page_bytes: page_bytes as usize },
            label,
            source: Source::Stored(blob.clone()),
            size_bytes: 0,
            census,
            tree_pages,
            filter_lines,
            root: Vec::new(),
        };
        Some(StoredRun { run: run.into(), blob })
    }

    /// The last height of the run that has its folder in the store under this name, if it is this table's.
    pub fn last_height_in(&self, name: &str) -> Option<u64> {
        Some(Label::parse(self.name, &self.owner, name)?.heights.end - 1)
    }
}

impl Run {
    pub(super) fn blob(&self) -> Option<&Blob> {
        if let Source::Stored(blob) = &self.source { Some(blob) } else { None }
    }
}

impl Catalog {
    /// This, and each stored run that has a height which this lacks. Spans are aligned, so of two
    /// runs that overlap, one has all the rows of the other.
    pub(super) fn joined<'a>(&self, stored: impl Iterator<Item = (&'a StoredRun, bool)>) -> Self {
        let mut all = Vec::from_iter(self.entries.iter().map(|it| (it.clone(), true)));
        let stored = stored.filter(|(it, _)| !self.covered.covers(it.run.label.heights.clone()));
        all.extend(
            stored.map(|(it, needed)| (Entry { run: it.run.clone(), filter: None }, needed)),
        );
        all.sort_by_key(|(it, _)| (it.heights().start, u64::MAX - it.heights().end));
        let (mut joined, mut end) = (Self::default(), 0);
        for (entry, is_needed) in all {
            if entry.heights().start >= end {
                end = entry.heights().end;
                joined.covered.insert(entry.heights().clone());
                joined.entries.extend(is_needed.then_some(entry));
            }
        }
        joined
    }
}

/// One reader's round trips to the store.
#[derive(Default)]
pub(super) struct Trips {
    count: Cell<u32>,
    /// What filters have said, by a run's first height and a group's hash.
    probed: RefCell<BTreeMap<(u64, u64), bool>>,
}

impl Trips {
    pub(super) fn count(&self) -> u32 {
        self.count.get()
    }

    pub(super) fn count_walk(&self, entry: &Entry) {
        if entry.run.blob().is_some() {
            self.count.update(|it| it.saturating_add(WALK_TRIPS));
        }
    }

    /// Whether a stored run may have the group with `hash`. Its neighbours are asked in the same trip.
    pub(super) fn probe(&self, catalog: &Catalog, entry: &Entry, hash: u64) -> io::Result<bool> {
        let (own, mut probed) = (entry.heights().start, self.probed.borrow_mut());
        if let Some(known) = probed.remove(&(own, hash)) {
            return Ok(known);
        }
        self.count.update(|it| it.saturating_add(2));
        let position = catalog.entries.partition_point(|it| it.heights().start < own);
        let batch = catalog.entries.chunks(PROBES_AT_ONCE).nth(position / PROBES_AT_ONCE);
        let paging = entry.run.paging;
        let alike = |run: &&Run| run.blob().is_some() && run.paging.page_bytes == paging.page_bytes;
        let runs = Vec::from_iter(batch.into_iter().flatten().map(|it| &*it.run).filter(alike));
        let per_page = lines_per_page(paging);
        let line = |run: &Run| line_of(hash, run.filter_lines);
        let reads =
            runs.iter().filter_map(|run| Some((run.blob()?, paging.offset(line(run) / per_page))));
        let pages = Blob::read_each(&Vec::from_iter(reads), paging.page_bytes);

        let mut answer = Err(damage());
        for (run, page) in runs.into_iter().zip(pages) {
            let found = page.map_err(io::Error::other).and_then(|page| {
                let (lines, _) = run.paging.check(&page, line(run) / per_page)?.as_chunks();
                let line = lines.get((line(run) % per_page) as usize).ok_or_else(damage)?;
                Ok(Line::read(line).contains(&Line::of(hash)))
            });
            match found {
                _ if run.label.heights.start == own => answer = found,
                Ok(found) => drop(probed.insert((run.label.heights.start, hash), found)),
                Err(_) => {}
            }
        }
        answer
    }
}
