//! The rows that one block gives.

use std::{io, mem};

use kedge_locality::{ahead, prefetch};

use super::builder::Builder;
use super::filter::{Census, hash_of, line_of};
use super::page::Segment;
use super::run::{Label, Run};
use super::{MAX_VALUE_BYTES, Row, RowId};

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
    #[inline]
    pub fn push(&mut self, group: u64, index: u32, value: &[u8]) {
        self.push_hashed(hash_of(group), index, value);
    }

    #[inline]
    pub(super) fn push_hashed(&mut self, hash: u64, index: u32, value: &[u8]) {
        assert!(index >= self.last_index, "rows come in the order of their block");
        assert!(value.len() <= MAX_VALUE_BYTES, "a row's value is limited");
        let start = self.bytes.len();
        Row { id: RowId { height: self.height, index }, value }.write(&mut self.bytes);
        let end = u32::try_from(self.bytes.len()).expect("a block's records are limited");
        self.rows.push((hash, start as u32, end));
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
        builder.keep_in_memory(self.bytes.len() + self.bytes.len() / 2);
        let bytes_of = |&(_, start, end): &Place| &self.bytes[start as usize..end as usize];
        for row in ahead(&rows, |row| prefetch(bytes_of(row))) {
            builder.push(Segment { hash: row.0, rows: bytes_of(row) })?;
        }
        drop(self.bytes);
        builder.into_run()
    }
}

/// Keeps the order within each group. Hashes are spread evenly, so dealing the rows out by the top
/// bits leaves little to sort.
fn sort_by_hash(rows: Vec<Place>) -> Vec<Place> {
    let mut dealt = vec![(0, 0, 0); rows.len()];
    let (mut sorted, mut ends) = (rows, Vec::new());
    // The first deal has few enough piles to write them all in the cache, and each then fits there.
    let piles = sorted.len() / 2048 + 1;
    deal(&sorted, &mut dealt, &mut ends, (1, piles));
    let mut start = 0;
    for end in mem::take(&mut ends) {
        let pile = mem::replace(&mut start, end as usize)..end as usize;
        let (from, into) = (&dealt[pile.clone()], &mut sorted[pile]);
        deal(from, into, &mut ends, (piles as u64, from.len() + 1));
        ends.iter().fold(0, |start, &end| {
            if end > start + 1 {
                into[start as usize..end as usize].sort_by_key(|row| row.0);
            }
            end
        });
    }
    sorted
}

/// Deals rows that lay in one of `earlier` piles into `piles` more, and notes where each ends.
fn deal(rows: &[Place], into: &mut [Place], ends: &mut Vec<u32>, (earlier, piles): (u64, usize)) {
    let pile_of = |&(hash, ..): &Place| line_of(hash.wrapping_mul(earlier), piles as u64) as usize;
    ends.clear();
    ends.resize(piles, 0);
    rows.iter().for_each(|row| ends[pile_of(row)] += 1);
    ends.iter_mut().fold(0, |start, count| start + mem::replace(count, start));
    for row in rows {
        let place = &mut ends[pile_of(row)];
        into[*place as usize] = *row;
        *place += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_sorted_by_hash_and_keep_their_order_within_a_group() {
        for (count, groups) in [(0, 1), (5, 3), (9000, 1), (9000, 40), (30_000, 20_000)] {
            let row = |nth: u32| (hash_of(hash_of(nth.into()) % groups), nth, nth);
            let mut rows = Vec::from_iter((0..count).map(row));
            let sorted = sort_by_hash(rows.clone());
            rows.sort_unstable();
            assert!(sorted == rows, "{count} rows of {groups} groups");
        }
    }
}
