//! The rows that one block gives.

use std::hint::black_box;
use std::ops::BitXor;
use std::{io, mem};

use super::builder::Builder;
use super::filter::{Census, hash_of, line_of};
use super::page::Segment;
use super::run::{Label, Run};
use super::{MAX_VALUE_BYTES, Row, RowId};

/// So many rows are fetched from memory together.
const GATHER_ROWS: usize = 64;

/// The hash of a row's group, and where the row begins and ends.
type Place = (u64, u32, u32);

/// The rows of one block, in one buffer so that a row costs no allocation.
pub struct Batch {
    pub(super) height: u64,
    bytes: Vec<u8>,
    rows: Vec<Place>,
    last_index: u32,
    earliest: Option<u64>,
}

impl Batch {
    /// An empty batch for the block at `height`, which is 1 or more.
    pub fn new(height: u64) -> Self {
        assert!(height > 0, "there is no block 0");
        Self { height, bytes: Vec::new(), rows: Vec::new(), last_index: 0, earliest: None }
    }

    /// Makes room for so many more rows of about this size, which is quicker than growing to hold them.
    pub fn reserve(&mut self, rows: usize, row_bytes: usize) {
        self.rows.reserve(rows);
        self.bytes.reserve(rows * row_bytes);
    }

    /// Adds a row. No row may have a lower `index` than the one before it, or a `value` that is
    /// longer than [`MAX_VALUE_BYTES`].
    pub fn push(&mut self, group: u64, index: u32, value: &[u8]) {
        assert!(index >= self.last_index, "rows come in the order of their block");
        assert!(value.len() <= MAX_VALUE_BYTES, "a row's value is limited");
        let start = self.bytes.len();
        Row { id: RowId { height: self.height, index }, value }.write(&mut self.bytes);
        let end = u32::try_from(self.bytes.len()).expect("a block's records are limited");
        self.rows.push((hash_of(group), start as u32, end));
        self.last_index = index;
    }

    /// Says when the block's earliest event was, for [`Reader::last_run_before`](super::Reader::last_run_before).
    pub fn set_earliest(&mut self, time: u64) {
        self.earliest = Some(time);
    }

    pub(super) fn into_run(self, label: Label, page_bytes: usize) -> io::Result<Run> {
        let rows = sort_by_hash(self.rows);
        let mut census = Census::of(rows.iter().map(|&(hash, ..)| hash));
        census.earliest = self.earliest;
        let mut builder = Builder::new(label, page_bytes, census);
        builder.reserve(self.bytes.len() + self.bytes.len() / 4);
        for run in rows.chunks(GATHER_ROWS) {
            // The rows lie far apart. Touched in a tight loop first, their cache misses overlap.
            let ends = |&(_, start, end): &Place| {
                self.bytes[start as usize] ^ self.bytes[end as usize - 1]
            };
            black_box(run.iter().map(ends).fold(0, BitXor::bitxor));
            for &(hash, start, end) in run {
                builder.push(Segment { hash, rows: &self.bytes[start as usize..end as usize] })?;
            }
        }
        drop(self.bytes);
        builder.into_run()
    }
}

/// Keeps the order within each group. Hashes are spread evenly, so dealing the rows out by the top
/// bits leaves little to sort.
fn sort_by_hash(rows: Vec<Place>) -> Vec<Place> {
    const ROWS_PER_PILE: usize = 4;
    let piles = rows.len() / ROWS_PER_PILE + 1;
    let pile_of = |&(hash, ..): &Place| line_of(hash, piles as u64) as usize;
    let mut next = vec![0_u32; piles];
    rows.iter().for_each(|row| next[pile_of(row)] += 1);
    next.iter_mut().fold(0, |start, count| start + mem::replace(count, start));
    let mut sorted = vec![(0, 0, 0); rows.len()];
    for row in rows {
        let place = &mut next[pile_of(&row)];
        sorted[*place as usize] = row;
        *place += 1;
    }
    let mut start = 0;
    for end in next {
        sorted[mem::replace(&mut start, end as usize)..end as usize].sort_by_key(|row| row.0);
    }
    sorted
}
