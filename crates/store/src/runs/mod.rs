//! Sorted immutable runs: an index of rows that are derived from final blocks.
//!
//! A row belongs to a *group*, such as an account, and comes from one place in one block. A [`Table`]
//! finds a group's rows in the order of their places.
//!
//! A *run* has all the rows of a range of heights. Each block begins as a run of its own, in memory.
//! Neighbours are merged into files that cover ever longer spans, up to a *full* run, whose bytes
//! depend only on its blocks. There is no journal and no manifest: a file's name says what it covers.
//!
//! A height that no run covers is a *gap*. A crash leaves one where runs were in memory, and so does a
//! file that is lost or damaged. A read that needs a gap fails, and is never just shorter. The owner
//! fills gaps by adding those blocks again.

mod batch;
mod builder;
mod catalog;
mod filter;
mod merge;
mod page;
mod reader;
mod run;
mod stored;
mod table;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

pub use self::batch::{Batch, ValueRoom};
pub use self::reader::{ReadError, Reader};
pub use self::stored::{Outline, StoredRun};
pub use self::table::Table;
use crate::{Result, StoreError};

/// The longest value of a row.
pub const MAX_VALUE_BYTES: usize = 255;
/// The smallest page holds three of the longest rows, and a segment's length has 16 bits.
const PAGE_BYTES: RangeInclusive<usize> = 1024..=32_768;

/// The order of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Oldest row first.
    Ascending,
    /// Newest row first.
    Descending,
}

/// Where a row comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId {
    /// Its block.
    pub height: u64,
    /// Its place in that block.
    pub index: u32,
}

impl RowId {
    /// Every id in the blocks at `heights`.
    pub fn within(heights: RangeInclusive<u64>) -> RangeInclusive<Self> {
        let (first, last) = heights.into_inner();
        Self { height: first, index: 0 }..=Self { height: last, index: u32::MAX }
    }
}

/// One row of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    /// Where it comes from.
    pub id: RowId,
    /// What was added.
    pub value: &'a [u8],
}

/// The sizes and limits of a table. Any of them may change from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// So many blocks are gathered in memory before they go to a file. It is a power of two.
    pub flush_heights: u64,
    /// They go sooner if they take this much.
    pub buffer_bytes: u64,
    /// So many files are merged into one.
    pub fan_in: usize,
    /// The blocks of a full run, which is the unit of expiry. It is a power of two.
    pub full_heights: u64,
    /// The memory for filters, at two bytes for each group of each run. Beyond it, a lookup reads a
    /// page for each further run.
    pub filter_bytes: u64,
    /// The unit of reading and of checksums.
    pub page_bytes: usize,
    /// A merge writes and syncs this much in one step.
    pub step_bytes: u64,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            flush_heights: 64,
            buffer_bytes: 32 << 20,
            fan_in: 16,
            full_heights: 16_384,
            filter_bytes: 8 << 20,
            page_bytes: 4096,
            step_bytes: 1 << 20,
        }
    }
}

impl Layout {
    fn check(&self) -> Result<()> {
        let is_sound = self.flush_heights.is_power_of_two()
            && self.full_heights.is_power_of_two()
            && self.flush_heights <= self.full_heights
            && self.fan_in >= 2
            && PAGE_BYTES.contains(&self.page_bytes)
            && self.buffer_bytes > 0
            && self.step_bytes > 0;
        is_sound.then_some(()).ok_or(StoreError::Refused { what: "a layout that is out of range" })
    }
}
