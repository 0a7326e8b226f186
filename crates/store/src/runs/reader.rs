//! Finding rows. An answer is whole for the heights that were asked about, or else it is an error.

use std::cell::Cell;
use std::cmp::Ordering;
use std::io;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;

use kedge_locality::{ahead, prefetch, unspread};

use super::catalog::{Catalog, Entry, size_bytes};
use super::filter::{Line, hash_of, line_of};
use super::run::Walk;
use super::stored::{BRIEF_TRIPS, Trips};
use super::{Direction, Row, RowId, StoredRun, Table};
use crate::StoreError;

/// A [list](Reader::list) looks at so many rows of even the smallest run.
const LEAST_SHARE_ROWS: u64 = 8;

/// Why rows that might exist were not found. Another member may have them.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// No run has this height. It is the first such that the read came to.
    #[error("the rows of block {0} are missing")]
    Gap(u64),
    /// The scan has [had its turn](Reader::scan_briefly) at the object store. This height is the
    /// first that it did not come to.
    #[error("the scan has paused at block {0}")]
    Paused(u64),
    /// A run could not be read. If it is damaged, its heights are a gap from now on.
    #[error(transparent)]
    Disk(StoreError),
}

/// A table as it was at one instant. It holds up no writer, but it keeps merged files on the disk.
pub struct Reader<'a> {
    table: &'a Table,
    catalog: Arc<Catalog>,
    trips: Trips,
}

/// A group, as filters and trees know it.
struct Probe {
    hash: u64,
    bits: Line,
}

impl Probe {
    #[inline]
    fn of(group: u64) -> Self {
        let hash = hash_of(group);
        Self { hash, bits: Line::of(hash) }
    }

    #[inline(always)]
    fn line_in<'a>(&self, lines: &'a [Line]) -> &'a Line {
        &lines[line_of(self.hash, lines.len() as u64) as usize]
    }
}

impl<'a> Reader<'a> {
    /// Takes `table` as it is now.
    pub fn new(table: &'a Table) -> Self {
        Self { table, catalog: table.catalog(), trips: Trips::default() }
    }

    /// Takes `table` together with runs that it has handed to the object store. Each comes with whether
    /// it must be searched: the caller may know that it has none of the rows that it will ask for.
    pub fn with_stored<'s>(
        table: &'a Table,
        stored: impl Iterator<Item = (&'s StoredRun, bool)>,
    ) -> Self {
        Self { table, catalog: table.catalog().joined(stored).into(), trips: Trips::default() }
    }

    /// Visits the rows of `group` that have `ids`, in order, until `visit` breaks off. If it comes to
    /// a gap first it fails, and has then visited every row before the gap.
    pub fn scan(
        &self,
        group: u64,
        ids: RangeInclusive<RowId>,
        direction: Direction,
        visit: impl FnMut(Row) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        self.scan_within(u32::MAX, (group, ids, direction), visit)
    }

    /// The same, but it pauses between two runs once it has waited for the object store some dozens
    /// of times. So its time does not grow with the length of history.
    pub fn scan_briefly(
        &self,
        group: u64,
        ids: RangeInclusive<RowId>,
        direction: Direction,
        visit: impl FnMut(Row) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        self.scan_within(self.trips.count() + BRIEF_TRIPS, (group, ids, direction), visit)
    }

    fn scan_within(
        &self,
        most_trips: u32,
        (group, ids, direction): (u64, RangeInclusive<RowId>, Direction),
        mut visit: impl FnMut(Row) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        let (probe, mut heights) =
            (Probe::of(group), half_open(ids.start().height..=ids.end().height));
        let gap = match direction {
            Direction::Ascending => self.first_gap(&heights).inspect(|gap| heights.end = *gap),
            Direction::Descending => self.last_gap(&heights).inspect(|gap| heights.start = gap + 1),
        };
        let is_before = &|row: Row| match direction {
            Direction::Ascending => row.id < *ids.start(),
            Direction::Descending => row.id <= *ids.end(),
        };
        let mut visit = |row: Row| {
            if ids.contains(&row.id) { visit(row) } else { ControlFlow::Break(()) }
        };
        let mut entries = self.catalog.overlapping(&heights).iter();
        while let Some(entry) = match direction {
            Direction::Ascending => entries.next(),
            Direction::Descending => entries.next_back(),
        } {
            if self.trips.count() >= most_trips {
                return Err(ReadError::Paused(match direction {
                    Direction::Ascending => entry.heights().start,
                    Direction::Descending => entry.heights().end - 1,
                }));
            }
            let walk = Walk { hash: probe.hash, is_before, direction, visit: &mut visit };
            if self.may_have(entry, &probe)? && self.walk(entry, walk)?.is_break() {
                return Ok(());
            }
        }
        gap.map_or(Ok(()), |gap| Err(ReadError::Gap(gap)))
    }

    /// Finds a row of `group` by binary search, and gives what `take` makes of it. `compare` says
    /// whether a row comes before the wanted one, is that one, or comes after it. It fails for a gap
    /// only if the row could be there.
    pub fn search<T>(
        &self,
        group: u64,
        heights: RangeInclusive<u64>,
        compare: impl Fn(Row) -> Ordering,
        take: impl Fn(Row) -> T,
    ) -> Result<Option<T>, ReadError> {
        let (probe, heights) = (Probe::of(group), half_open(heights));
        // The row can only be between the nearest ones that have been seen on either side of it.
        let (below, above) = (Cell::new(0), Cell::new(heights.end));
        let is_before = &|row: Row| {
            let order = compare(row);
            match order {
                Ordering::Greater => above.update(|it| it.min(row.id.height)),
                Ordering::Less | Ordering::Equal => below.update(|it| it.max(row.id.height)),
            }
            order.is_le()
        };
        let mut found = None;
        let mut visit = |row: Row| {
            found = (compare(row).is_eq() && heights.contains(&row.id.height)).then(|| take(row));
            ControlFlow::Break(())
        };
        for entry in self.catalog.overlapping(&heights).iter().rev() {
            let direction = Direction::Descending;
            let walk = Walk { hash: probe.hash, is_before, direction, visit: &mut visit };
            if self.may_have(entry, &probe)? && self.walk(entry, walk)?.is_break() {
                break;
            }
        }
        match self.last_gap(&(heights.start.max(below.get())..above.get())) {
            Some(gap) if found.is_none() => Err(ReadError::Gap(gap)),
            _ => Ok(found),
        }
    }

    /// Visits every row that any of `groups` has at `heights`, with its group's position in that
    /// list. Each group's rows come oldest first. It fails at once if there is any gap.
    ///
    /// This is the fast way to learn that many groups have no row: their waits for memory overlap.
    pub fn find_each(
        &self,
        groups: &[u64],
        heights: RangeInclusive<u64>,
        mut visit: impl FnMut(usize, Row),
    ) -> Result<(), ReadError> {
        let heights = half_open(heights);
        if let Some(gap) = self.first_gap(&heights) {
            return Err(ReadError::Gap(gap));
        }
        let probes = Vec::from_iter(groups.iter().copied().map(Probe::of));
        let is_before = &|row: Row| row.id.height < heights.start;
        for entry in self.catalog.overlapping(&heights) {
            let ask = |probe: &Probe| {
                if let Some(lines) = &entry.filter {
                    prefetch(probe.line_in(lines));
                }
            };
            for (nth, probe) in ahead(&probes, ask).enumerate() {
                if !self.may_have(entry, probe)? {
                    continue;
                }
                let visit = &mut |row: Row| {
                    if row.id.height >= heights.end {
                        return ControlFlow::Break(());
                    }
                    visit(nth, row);
                    ControlFlow::Continue(())
                };
                let direction = Direction::Ascending;
                _ = self.walk(entry, Walk { hash: probe.hash, is_before, direction, visit })?;
            }
        }
        Ok(())
    }

    /// Visits every row at `heights` of some groups, each with its group. Groups have positions that
    /// are the same in all tables. It takes those from position `from` on, until it has looked at
    /// about `limit` rows, and gives the first that is left. It fails at once if there is any gap.
    pub fn list(
        &self,
        heights: RangeInclusive<u64>,
        (from, limit): (u64, u64),
        mut visit: impl FnMut(u64, Row),
    ) -> Result<Option<u64>, ReadError> {
        let heights = half_open(heights);
        if let Some(gap) = self.first_gap(&heights) {
            return Err(ReadError::Gap(gap));
        }
        let entries = self.catalog.overlapping(&heights);
        let (total_bytes, mut found, mut end) = (size_bytes(entries), Vec::new(), None);
        for entry in entries {
            // With shares by size, each run stops at about the same position.
            let mut left = (limit * entry.run.size_bytes / total_bytes).max(LEAST_SHARE_ROWS);
            let swept = entry.run.sweep(from, &mut |hash, rows| {
                if end.is_some_and(|end| hash >= end) {
                    return ControlFlow::Break(());
                }
                if left == 0 && hash > from {
                    end = Some(hash);
                    return ControlFlow::Break(());
                }
                left = left.saturating_sub(rows.len() as u64);
                let wanted = rows.iter().filter(|row| heights.contains(&row.id.height));
                found.extend(wanted.map(|row| (hash, row.id, row.value.to_vec())));
                ControlFlow::Continue(())
            });
            swept.map_err(|error| self.failure(entry, error))?;
        }
        for (hash, id, value) in found.iter().filter(|it| end.is_none_or(|end| it.0 < end)) {
            visit(unspread(*hash), Row { id: *id, value });
        }
        Ok(end)
    }

    /// The last height of the newest run that has an event before `time`. No later run has one, in
    /// whatever order the times of blocks are.
    pub fn last_run_before(&self, time: u64) -> Option<u64> {
        let has_one = |it: &&Entry| it.run.census.earliest.is_some_and(|earliest| earliest < time);
        self.catalog.entries.iter().rfind(has_one).map(|it| it.heights().end - 1)
    }

    /// The stretches of `heights` that no run has, lowest first.
    pub fn gaps(&self, heights: RangeInclusive<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
        let (covered, last) = (&self.catalog.covered, *heights.end());
        let first = covered.first_gap(half_open(heights).start, last);
        std::iter::successors(first, move |gap| covered.first_gap(gap.end().checked_add(1)?, last))
    }

    #[inline(always)]
    fn may_have(&self, entry: &Entry, probe: &Probe) -> Result<bool, ReadError> {
        match &entry.filter {
            Some(lines) => Ok(probe.line_in(lines).contains(&probe.bits)),
            None => self.read_filter(entry, probe).map_err(|error| self.failure(entry, error)),
        }
    }

    /// Probes a filter that is not in memory.
    fn read_filter(&self, entry: &Entry, probe: &Probe) -> io::Result<bool> {
        if entry.run.blob().is_some() {
            return self.trips.probe(&self.catalog, entry, probe.hash);
        }
        Ok(entry.run.read_filter_line(probe.hash)?.contains(&probe.bits))
    }

    fn walk(&self, entry: &Entry, walk: Walk) -> Result<ControlFlow<()>, ReadError> {
        self.trips.count_walk(entry);
        entry.run.walk(walk).map_err(|error| self.failure(entry, error))
    }

    fn failure(&self, entry: &Entry, error: io::Error) -> ReadError {
        ReadError::Disk(self.table.handle_read_error(&entry.run, error))
    }

    fn first_gap(&self, heights: &Range<u64>) -> Option<u64> {
        Some(self.catalog.covered.first_absent_from(heights.start)).filter(|it| *it < heights.end)
    }

    fn last_gap(&self, heights: &Range<u64>) -> Option<u64> {
        let last = self.catalog.covered.last_absent_through(heights.end.checked_sub(1)?);
        Some(last).filter(|it| heights.contains(it))
    }
}

/// There is no block 0, so that is never a gap.
fn half_open(heights: RangeInclusive<u64>) -> Range<u64> {
    (*heights.start()).max(1)..heights.end().saturating_add(1)
}
