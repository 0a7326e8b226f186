//! Writing a run from rows that come in order. Its memory does not grow with a run that goes to a file.

use std::io;
use std::sync::Arc;

use super::Row;
use super::filter::{Census, Line, line_of};
use super::page::{OpenPage, Paging, Segment, damage};
use super::run::{Label, Run, Source, Trailer, lines_per_page, split_child};
use crate::DiskFile;

pub(super) struct Builder {
    label: Label,
    paging: Paging,
    census: Census,
    /// The page that is being filled on each level of the tree, the leaf first.
    levels: Vec<OpenPage>,
    tree: Pages,
    filter: FilterBuilder,
}

impl Builder {
    pub(super) fn new(label: Label, page_bytes: usize, census: Census) -> Self {
        let (paging, lines) = (Paging { seed: label.seed, page_bytes }, census.filter_lines());
        let tree = Pages::starting_at(lines.div_ceil(lines_per_page(paging)), paging);
        let filter = FilterBuilder {
            pages: Pages::starting_at(0, paging),
            lines,
            closed_lines: 0,
            line: Line::default(),
            payload: Vec::new(),
        };
        Self { label, paging, census, levels: vec![OpenPage::new(0, paging)], tree, filter }
    }

    /// Makes room for the filter and this much of the tree, ahead of [`into_run`](Self::into_run).
    pub(super) fn keep_in_memory(&mut self, tree_bytes: usize) {
        let filter_bytes = self.tree.pending_offset as usize;
        self.tree.pending.reserve(filter_bytes + tree_bytes);
        self.tree.pending.resize(filter_bytes, 0);
    }

    /// Adds rows, which must not sort before any that were added earlier.
    #[inline]
    pub(super) fn push(&mut self, segment: Segment) -> io::Result<()> {
        self.filter.insert(segment.hash);
        if self.levels[0].try_push(segment) {
            return Ok(());
        }
        self.push_row_by_row(segment)
    }

    fn push_row_by_row(&mut self, segment: Segment) -> io::Result<()> {
        let mut rest = segment.rows;
        while !rest.is_empty() {
            let rows = rest;
            Row::take(&mut rest)?;
            self.push_row(0, Segment { rows: &rows[..rows.len() - rest.len()], ..segment })?;
        }
        Ok(())
    }

    /// How much waits for [`drain_into`](Self::drain_into).
    pub(super) fn pending_bytes(&self) -> u64 {
        (self.tree.pending.len() + self.filter.pages.pending.len()) as u64
    }

    /// Writes the pages that are complete.
    pub(super) fn drain_into(&mut self, file: &dyn DiskFile) -> io::Result<()> {
        self.filter.pages.drain_into(file)?;
        self.tree.drain_into(file)
    }

    /// Completes the last pages, and adds the trailer. Nothing may be pushed afterwards.
    pub(super) fn finish(&mut self) -> io::Result<()> {
        self.filter.close_lines_before(self.filter.lines);
        let mut level = 0;
        while level + 1 < self.levels.len() {
            self.close_page(level)?;
            level += 1;
        }
        self.tree.push(self.levels[level].payload());
        let (page_bytes, census) = (self.paging.page_bytes as u32, self.census.clone());
        let trailer = Trailer { page_bytes, pages: self.tree.next, census };
        trailer.write(&mut self.tree.pending, &self.label);
        Ok(())
    }

    /// The run, which must have been [kept in memory](Self::keep_in_memory).
    pub(super) fn into_run(mut self) -> io::Result<Run> {
        self.finish()?;
        let (filter, mut bytes) = (self.filter.pages.pending, self.tree.pending);
        bytes[..self.tree.pending_offset as usize].copy_from_slice(&filter);
        let size_bytes = bytes.len() as u64;
        Run::open(self.label, Source::Memory(Arc::new(bytes)), size_bytes)
    }

    fn push_row(&mut self, level: usize, row: Segment) -> io::Result<()> {
        if level == self.levels.len() {
            self.levels.push(OpenPage::new(level as u8, self.paging));
        }
        if self.levels[level].try_push(row) {
            return Ok(());
        }
        self.close_page(level)?;
        self.levels[level].try_push(row).then_some(()).ok_or_else(damage)
    }

    /// Completes a page, and enters it in its parent.
    fn close_page(&mut self, level: usize) -> io::Result<()> {
        let payload = self.levels[level].payload();
        let number = self.tree.push(payload);
        let Segment { hash, mut rows } = Segment::take(&mut &payload[1..])?;
        let first = Row::take(&mut rows)?;
        let first = if level == 0 { first } else { split_child(first)?.1 };
        let mut entry = Vec::new();
        Row { value: &[&number.to_le_bytes(), first.value].concat(), ..first }.write(&mut entry);
        self.levels[level].clear();
        self.push_row(level + 1, Segment { hash, rows: &entry })
    }
}

struct FilterBuilder {
    pages: Pages,
    lines: u64,
    closed_lines: u64,
    line: Line,
    /// The closed lines that are in no page yet.
    payload: Vec<u8>,
}

impl FilterBuilder {
    #[inline]
    fn insert(&mut self, hash: u64) {
        let line = line_of(hash, self.lines);
        if self.closed_lines < line {
            self.close_lines_before(line);
        }
        self.line.insert(&Line::of(hash));
    }

    fn close_lines_before(&mut self, line: u64) {
        while self.closed_lines < line {
            std::mem::take(&mut self.line).write(&mut self.payload);
            self.closed_lines += 1;
            let is_page_full = self.closed_lines.is_multiple_of(lines_per_page(self.pages.paging));
            if is_page_full || self.closed_lines == self.lines {
                self.pages.push(&self.payload);
                self.payload.clear();
            }
        }
    }
}

/// Consecutive pages on their way to a file.
struct Pages {
    paging: Paging,
    next: u64,
    pending: Vec<u8>,
    pending_offset: u64,
}

impl Pages {
    fn starting_at(next: u64, paging: Paging) -> Self {
        Self { paging, next, pending: Vec::new(), pending_offset: paging.offset(next) }
    }

    /// Adds a page, and gives its number.
    fn push(&mut self, payload: &[u8]) -> u64 {
        self.paging.seal(&mut self.pending, self.next, payload);
        self.next += 1;
        self.next - 1
    }

    fn drain_into(&mut self, file: &dyn DiskFile) -> io::Result<()> {
        file.write_at(self.pending_offset, &self.pending)?;
        self.pending_offset += self.pending.len() as u64;
        self.pending.clear();
        Ok(())
    }
}
