//! Which runs a table has at one instant, and which of them are to be merged next.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use super::Layout;
use super::filter::Line;
use super::run::Run;
use crate::Heights;

#[derive(Clone)]
pub(super) struct Entry {
    pub(super) run: Arc<Run>,
    /// Its filter, if that is in memory.
    pub(super) filter: Option<Arc<Vec<Line>>>,
}

impl Entry {
    pub(super) fn heights(&self) -> &Range<u64> {
        &self.run.label.heights
    }
}

#[derive(Clone, Default)]
pub(super) struct Catalog {
    /// In order of height. No two overlap.
    pub(super) entries: Vec<Entry>,
    pub(super) covered: Heights,
    /// The heights up to here are not expected, so merges do not wait for them.
    pub(super) expired: u64,
    /// The files that no longer belong to the table, and have yet to be removed.
    pub(super) doomed: Vec<String>,
}

impl Catalog {
    /// The runs that have any of `heights`.
    pub(super) fn overlapping(&self, heights: &Range<u64>) -> &[Entry] {
        let first = self.entries.partition_point(|it| it.heights().end <= heights.start);
        let end = self.entries.partition_point(|it| it.heights().start < heights.end);
        if heights.is_empty() { &[] } else { &self.entries[first..end] }
    }

    pub(super) fn has(&self, run: &Arc<Run>) -> bool {
        self.overlapping(&run.label.heights).iter().any(|it| Arc::ptr_eq(&it.run, run))
    }

    /// Adds a run, in place of those that it has the rows of.
    pub(super) fn insert(&mut self, entry: Entry) {
        let heights = entry.heights().clone();
        self.remove(|run| heights.contains(&run.label.heights.start));
        let position = self.entries.partition_point(|it| it.heights().start < heights.start);
        self.entries.insert(position, entry);
        self.covered.insert(heights);
    }

    pub(super) fn remove(&mut self, is_unwanted: impl Fn(&Arc<Run>) -> bool) {
        for Entry { run, .. } in self.entries.extract_if(.., |it| is_unwanted(&it.run)) {
            self.covered.remove(run.label.heights.clone());
            if !run.is_in_memory() {
                self.doomed.push(run.label.name.clone());
            }
        }
    }

    /// The size of the runs that are only in memory.
    pub(super) fn buffered_bytes(&self) -> u64 {
        self.entries.iter().filter(|it| it.run.is_in_memory()).map(|it| it.run.size_bytes).sum()
    }

    /// The runs in memory that are due to become a file: one that is large enough by itself, those of a
    /// span that is complete, or the largest stretch if there is too much in memory.
    pub(super) fn next_flush(&self, layout: &Layout) -> Option<&[Entry]> {
        // Merging it with a neighbour or two would cost a pass over its rows, and save few files.
        // But a table that is behind waits for syncs, and each file costs some.
        let is_behind = self.buffered_bytes() / 2 >= layout.buffer_bytes;
        let is_large =
            |it: &&Entry| it.run.is_in_memory() && it.run.size_bytes >= layout.buffer_bytes / 4;
        if let Some(large) = self.entries.iter().rev().find(is_large).filter(|_| !is_behind) {
            return Some(std::slice::from_ref(large));
        }
        let stretches =
            || self.stretches(layout.flush_heights).filter(|it| it[0].run.is_in_memory());
        if self.buffered_bytes() >= layout.buffer_bytes {
            return stretches().max_by_key(|it| size_bytes(it));
        }
        stretches().find(|it| self.is_complete(it, layout.flush_heights))
    }

    /// The files that are due to become one, and take at most `spare_bytes`: those of a full span
    /// that is complete, or else of the shortest that is complete and crowded. Only full runs leave
    /// for the object store, so they must not wait behind a backlog of shorter merges.
    pub(super) fn next_merge(&self, layout: &Layout, spare_bytes: u64) -> Option<&[Entry]> {
        let shorter = (1..layout.full_heights.ilog2()).map(|power| 1 << power);
        iter::once(layout.full_heights).chain(shorter).find_map(|span| {
            let least = if span == layout.full_heights { 2 } else { layout.fan_in };
            self.stretches(span).find(|it| {
                it.len() >= least
                    && self.is_complete(it, span)
                    && self.overlapping(&span_of(it, span)).iter().all(|it| !it.run.is_in_memory())
                    && size_bytes(it) <= spare_bytes
            })
        })
    }

    /// Neighbours that lie within one span, and are all in memory or all in files.
    fn stretches(&self, span: u64) -> impl Iterator<Item = &[Entry]> {
        self.entries.chunk_by(move |older, newer| {
            older.heights().end == newer.heights().start
                && (older.heights().start - 1) / span == (newer.heights().end - 2) / span
                && older.run.is_in_memory() == newer.run.is_in_memory()
        })
    }

    /// Whether no more heights are expected in the span that `stretch` lies in.
    fn is_complete(&self, stretch: &[Entry], span: u64) -> bool {
        let Range { start, end } = span_of(stretch, span);
        self.covered.first_absent_from(start.max(self.expired + 1)) >= end
    }
}

/// Spans are aligned, and the first begins at height 1.
fn span_of(stretch: &[Entry], span: u64) -> Range<u64> {
    let start = (stretch[0].heights().start - 1) / span * span + 1;
    start..start + span
}

pub(super) fn size_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|it| it.run.size_bytes).sum()
}
