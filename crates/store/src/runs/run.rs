//! One immutable run, in a file or in memory.
//!
//! A run is the pages of its filter, then those of a B-tree, and then a trailer. The tree's pages lie
//! in the order in which they filled up, so the root is the last. A page above the leaves has the
//! first row of each child, with the child's number (u64) in front of the value. The trailer is a
//! frame, followed by that frame's length (u32).

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::filter::{Census, LINE_BYTES, Line, line_of};
use super::page::{Paging, Segment, damage};
use super::{Direction, PAGE_BYTES, Row};
use crate::frame::{self, Frame};
use crate::objects::{Blob, BlobReader};
use crate::{Disk, DiskFile};

/// Raising it has every member build its runs again.
const VERSION: u8 = 2;
/// How many pages are read at once by whoever reads them in order.
pub(super) const READ_AHEAD_PAGES: u64 = 16;

/// Which run of which table.
#[derive(Clone)]
pub(super) struct Label {
    pub(super) name: String,
    pub(super) heights: Range<u64>,
    pub(super) seed: u32,
}

impl Label {
    pub(super) fn new(table: &str, owner: &[u8], heights: Range<u64>) -> Self {
        let name = format!("{table}-{:012}-{:012}", heights.start, heights.end - 1);
        let seed = frame::checksum(&[&[VERSION], owner, name.as_bytes()]);
        Self { name, heights, seed }
    }

    pub(super) fn parse(table: &str, owner: &[u8], name: &str) -> Option<Self> {
        let (first, last) = name.strip_prefix(table)?.strip_prefix('-')?.split_once('-')?;
        let heights = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
        let label = Self::new(table, owner, heights);
        (!label.heights.is_empty() && label.name == name).then_some(label)
    }

    fn trailer_seed(&self) -> u32 {
        self.seed.wrapping_sub(1)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Trailer {
    pub(super) page_bytes: u32,
    pub(super) pages: u64,
    pub(super) census: Census,
}

impl Trailer {
    pub(super) fn write(&self, out: &mut Vec<u8>, label: &Label) {
        let start = out.len();
        frame::write(out, label.trailer_seed(), |out| frame::encode(out, self));
        out.extend_from_slice(&((out.len() - start) as u32).to_le_bytes());
    }

    fn read(source: &Source, size_bytes: u64, label: &Label) -> io::Result<Self> {
        let (end, mut length) = (size_bytes.checked_sub(4).ok_or_else(damage)?, [0; 4]);
        source.read_at(end, &mut length)?;
        let length = u16::try_from(u32::from_le_bytes(length)).map_err(|_| damage())?;
        let start = end.checked_sub(length.into()).ok_or_else(damage)?;
        let mut bytes = vec![0; length.into()];
        source.read_at(start, &mut bytes)?;
        let frame = Frame::read(&bytes, label.trailer_seed()).ok_or_else(damage)?;
        let trailer: Self = borsh::from_slice(frame.payload).map_err(|_| damage())?;
        let is_possible = PAGE_BYTES.contains(&(trailer.page_bytes as usize))
            && trailer.pages.checked_mul(trailer.page_bytes.into()) == Some(start)
            && trailer.census.filter_lines() < start / LINE_BYTES as u64;
        is_possible.then_some(trailer).ok_or_else(damage)
    }
}

/// Where a run's bytes are.
#[derive(Clone)]
pub(super) enum Source {
    Memory(Arc<Vec<u8>>),
    /// It stays readable after a merge has removed it.
    Open(Arc<dyn DiskFile>),
    /// A full run is never merged, and there may be thousands, so it is opened only to be read.
    Closed(Arc<dyn Disk>, Arc<str>),
    Stored(Arc<Blob>),
    Fetching(Arc<BlobReader>),
}

impl Source {
    pub(super) fn opened(&self) -> io::Result<Self> {
        match self {
            Self::Closed(disk, name) => disk.open(name).map(Self::Open),
            Self::Stored(blob) => Ok(Self::Fetching(BlobReader::new(blob.clone()).into())),
            Self::Memory(_) | Self::Open(_) | Self::Fetching(_) => Ok(self.clone()),
        }
    }

    pub(super) fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Memory(bytes) => {
                let found = bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
                buffer.copy_from_slice(found.ok_or_else(damage)?);
                Ok(())
            }
            Self::Open(file) => file.read_at(offset, buffer),
            Self::Fetching(reader) => reader.read_at(offset, buffer).map_err(io::Error::other),
            Self::Closed(..) | Self::Stored(_) => self.opened()?.read_at(offset, buffer),
        }
    }
}

pub(super) struct Run {
    pub(super) label: Label,
    pub(super) source: Source,
    pub(super) paging: Paging,
    pub(super) size_bytes: u64,
    pub(super) census: Census,
    /// The numbers of the tree's pages. The filter's come before them.
    pub(super) tree_pages: Range<u64>,
    pub(super) filter_lines: u64,
    /// It is empty for a run in the object store, of which there may be very many.
    pub(super) root: Vec<u8>,
}

/// A walk over one group's rows. It starts where `is_before` turns false. Going up it visits the rows
/// from there on, and going down those before.
pub(super) struct Walk<'a> {
    pub(super) hash: u64,
    pub(super) is_before: &'a dyn Fn(Row) -> bool,
    pub(super) direction: Direction,
    pub(super) visit: &'a mut dyn FnMut(Row) -> ControlFlow<()>,
}

/// Takes a group's hash, and some consecutive rows of that group.
type Sweeper<'a> = dyn FnMut(u64, &[Row]) -> ControlFlow<()> + 'a;

impl Run {
    pub(super) fn open(label: Label, source: Source, size_bytes: u64) -> io::Result<Self> {
        let Trailer { page_bytes, pages, census } = Trailer::read(&source, size_bytes, &label)?;
        let paging = Paging { seed: label.seed, page_bytes: page_bytes as usize };
        let filter_lines = census.filter_lines();
        let tree_pages = filter_lines.div_ceil(lines_per_page(paging))..pages;
        let root = read_page(&source, paging, pages - 1, &mut Vec::new())?.to_vec();
        Ok(Self { label, source, paging, size_bytes, census, tree_pages, filter_lines, root })
    }

    pub(super) fn is_in_memory(&self) -> bool {
        matches!(self.source, Source::Memory(_))
    }

    pub(super) fn filter_bytes(&self) -> u64 {
        self.filter_lines * LINE_BYTES as u64
    }

    /// Reads the whole filter.
    pub(super) fn load_filter(&self) -> io::Result<Vec<Line>> {
        let (source, mut buffer) = (self.source.opened()?, Vec::new());
        let mut lines = Vec::with_capacity(self.filter_lines as usize);
        for number in 0..self.tree_pages.start {
            let (page, _) = read_page(&source, self.paging, number, &mut buffer)?.as_chunks();
            lines.extend(page.iter().map(Line::read));
        }
        (lines.len() as u64 == self.filter_lines).then_some(lines).ok_or_else(damage)
    }

    /// Reads the one line of the filter that has the bits of `hash`.
    pub(super) fn read_filter_line(&self, hash: u64) -> io::Result<Line> {
        let (line, per_page) = (line_of(hash, self.filter_lines), lines_per_page(self.paging));
        let mut buffer = Vec::new();
        let page = read_page(&self.source, self.paging, line / per_page, &mut buffer)?;
        page.as_chunks().0.get((line % per_page) as usize).map(Line::read).ok_or_else(damage)
    }

    pub(super) fn walk(&self, mut walk: Walk) -> io::Result<ControlFlow<()>> {
        let (source, mut buffer) = (self.source.opened()?, Vec::new());
        let root = match &self.root[..] {
            [] => read_page(&source, self.paging, self.tree_pages.end - 1, &mut buffer)?,
            root => root,
        };
        self.walk_page(&source, root, &mut walk)
    }

    /// Visits the segments whose hashes are at least `from`, in order.
    pub(super) fn sweep(&self, from: u64, visit: &mut Sweeper) -> io::Result<()> {
        self.sweep_page(&self.source.opened()?, (self.tree_pages.end - 1, None), from, visit)
            .map(drop)
    }

    fn sweep_page(
        &self,
        source: &Source,
        (number, expected_level): (u64, Option<u8>),
        from: u64,
        visit: &mut Sweeper,
    ) -> io::Result<ControlFlow<()>> {
        let mut buffer = Vec::new();
        let page = read_page(source, self.paging, number, &mut buffer)?;
        let (&level, mut rest) = page.split_first().ok_or_else(damage)?;
        if expected_level.is_some_and(|it| it != level) {
            return Err(damage());
        }
        let mut children = Vec::new();
        while !rest.is_empty() {
            let Segment { hash, rows } = Segment::take(&mut rest)?;
            let rows = Row::take_all(rows)?;
            if level == 0 && hash >= from && visit(hash, &rows).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            for row in rows.into_iter().filter(|_| level > 0) {
                // Of the children that start too early, the last may reach far enough.
                if hash < from {
                    children.clear();
                }
                children.push(split_child(row)?.0);
            }
        }
        for child in children {
            if self.sweep_page(source, (child, Some(level - 1)), from, visit)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn walk_page(
        &self,
        source: &Source,
        page: &[u8],
        walk: &mut Walk,
    ) -> io::Result<ControlFlow<()>> {
        let (&level, segments) = page.split_first().ok_or_else(damage)?;
        let (earlier, own) = find_segment(segments, walk.hash)?;
        let own = Row::take_all(own)?;
        if level == 0 {
            let (before, after) = own.split_at(own.partition_point(|row| (walk.is_before)(*row)));
            return Ok(match walk.direction {
                Direction::Ascending => after.iter().copied().try_for_each(&mut *walk.visit),
                Direction::Descending => {
                    before.iter().rev().copied().try_for_each(&mut *walk.visit)
                }
            });
        }

        let own = own.into_iter().map(split_child).collect::<io::Result<Vec<_>>>()?;
        // The group may begin in the middle of the last child that starts with an earlier one.
        let earlier = Row::take_all(earlier)?.pop().map(split_child).transpose()?;
        let before = own.partition_point(|(_, first)| (walk.is_before)(*first));
        let before = before + usize::from(earlier.is_some());
        let children = earlier.iter().chain(&own).map(|(child, _)| *child);
        let children = match walk.direction {
            Direction::Ascending => Vec::from_iter(children.skip(before.saturating_sub(1))),
            Direction::Descending => {
                Vec::from_iter(children.take(before)).into_iter().rev().collect()
            }
        };
        let mut buffer = Vec::new();
        for child in children {
            let page = read_page(source, self.paging, child, &mut buffer)?;
            if page.first() != Some(&(level - 1)) {
                return Err(damage());
            }
            if self.walk_page(source, page, walk)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

pub(super) fn lines_per_page(paging: Paging) -> u64 {
    (paging.payload_bytes() / LINE_BYTES) as u64
}

pub(super) fn read_page<'a>(
    source: &Source,
    paging: Paging,
    number: u64,
    buffer: &'a mut Vec<u8>,
) -> io::Result<&'a [u8]> {
    buffer.resize(paging.page_bytes, 0);
    source.read_at(paging.offset(number), buffer)?;
    paging.check(buffer, number)
}

/// The rows of the last segment before that of `hash`, and the rows of that one. Either may be empty.
fn find_segment(mut segments: &[u8], hash: u64) -> io::Result<(&[u8], &[u8])> {
    let mut earlier = &[][..];
    while !segments.is_empty() {
        let segment = Segment::take(&mut segments)?;
        if segment.hash == hash {
            return Ok((earlier, segment.rows));
        }
        if segment.hash > hash {
            break;
        }
        earlier = segment.rows;
    }
    Ok((earlier, &[]))
}

/// The child that a row above the leaves points to, and that child's first row.
pub(super) fn split_child(row: Row<'_>) -> io::Result<(u64, Row<'_>)> {
    let (child, value) = row.value.split_first_chunk().ok_or_else(damage)?;
    Ok((u64::from_le_bytes(*child), Row { value, ..row }))
}
