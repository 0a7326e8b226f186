//! The rows that one block gives.
//!
//! A run has its rows in the order of their groups' hashes. So each row is written straight into one of
//! many *piles*, by the top bits of its hash, and each pile is small enough to be sorted in the cache.

use std::{io, mem};

use kedge_locality::prefetch_address;
use unsigned_varint::encode;

use super::MAX_VALUE_BYTES;
use super::builder::Builder;
use super::filter::{Census, hash_of, line_of};
use super::page::{SEGMENT_HEAD_BYTES, Segment};
use super::run::{Label, Run};

/// Where a row's value is written. It has a byte to spare, so that whole words can be stored.
pub type ValueRoom = [u8; MAX_VALUE_BYTES + 1];

/// So many rows fit in the second cache, with what it takes to sort them.
const PILE_ROWS: usize = 2048;
/// The ends of so many piles still fit in the first cache.
const MAX_PILES: usize = 256;
/// A segment's head, and a row's three varints.
const HEAD_BYTES: usize = SEGMENT_HEAD_BYTES + 10 + 5 + 2;
const ENTRY_BYTES: usize = HEAD_BYTES + size_of::<ValueRoom>();

/// The hash of a row's group, and where the row begins and ends in its pile.
type Place = (u64, u32, u32);

/// The rows of one block. A row costs no allocation.
pub struct Batch {
    pub(super) height: u64,
    /// The height as a varint, and its length.
    written_height: ([u8; 10], usize),
    piles: Vec<Pile>,
    rows: usize,
    last_index: u32,
    earliest: Option<u64>,
}

/// Segments of one row each, in the order in which they came.
#[derive(Default)]
struct Pile {
    /// It has zeros after `end`.
    bytes: Vec<u8>,
    end: usize,
}

impl Batch {
    /// An empty batch for the block at `height`, which is 1 or more.
    pub fn new(height: u64) -> Self {
        Self::with_capacity(height, 0, 0)
    }

    /// The same, for about so many rows of about this size. It takes any number, only more slowly.
    pub fn with_capacity(height: u64, rows: usize, row_bytes: usize) -> Self {
        assert!(height > 0, "there is no block 0");
        let mut varint = encode::u64_buffer();
        let length = encode::u64(height, &mut varint).len();
        let count = (rows / PILE_ROWS + 1).min(MAX_PILES);
        let pile_bytes = rows / count * (SEGMENT_HEAD_BYTES + row_bytes) + ENTRY_BYTES;
        let pile = |_| Pile { bytes: Vec::with_capacity(pile_bytes), end: 0 };
        let piles = (0..count).map(pile).collect();
        let written_height = (varint, length);
        Self { height, written_height, piles, rows: 0, last_index: 0, earliest: None }
    }

    /// Adds a row. No row may have a lower `index` than the one before it, or a `value` that is
    /// longer than [`MAX_VALUE_BYTES`].
    pub fn push(&mut self, group: u64, index: u32, value: &[u8]) {
        self.push_hashed(hash_of(group), index, value);
    }

    /// The same, for a value that `write` makes in place. It tells how much of the room it used.
    #[inline(always)]
    pub fn push_with(
        &mut self,
        group: u64,
        index: u32,
        write: impl FnOnce(&mut ValueRoom) -> usize,
    ) {
        self.write(hash_of(group), index, write);
    }

    pub(super) fn push_hashed(&mut self, hash: u64, index: u32, value: &[u8]) {
        self.write(hash, index, |room| {
            room[..value.len()].copy_from_slice(value);
            value.len()
        });
    }

    /// Says when the block's earliest event was, for [`Reader::last_run_before`](super::Reader::last_run_before).
    pub fn set_earliest(&mut self, time: u64) {
        self.earliest = Some(time);
    }

    pub(super) fn into_run(self, label: Label, page_bytes: usize) -> io::Result<Run> {
        let mut sorter = Sorter::new(self.piles.len());
        let bytes: usize = self.piles.iter().map(|pile| pile.end).sum();
        let mut piles = self.piles.into_iter().map(|pile| (sorter.sort(&pile), pile));
        // The filter is sized by the lowest hashes, and those are in the first piles.
        let (mut census, mut first_piles) = (Census::of_rows(self.rows), Vec::new());
        while census.wants_more()
            && let Some((places, pile)) = piles.next()
        {
            census.sample(places.iter().map(|place| place.0));
            first_piles.push((places, pile));
        }
        census.earliest = self.earliest;
        let mut builder = Builder::new(label, page_bytes, census);
        builder.keep_in_memory(bytes + bytes / 8 + 2 * page_bytes);
        for (places, pile) in first_piles.into_iter().chain(piles) {
            for (hash, start, end) in places {
                builder.push(Segment { hash, rows: &pile.bytes[start as usize..end as usize] })?;
            }
        }
        builder.into_run()
    }

    #[inline(always)]
    fn write(&mut self, hash: u64, index: u32, write: impl FnOnce(&mut ValueRoom) -> usize) {
        assert!(index >= self.last_index, "rows come in the order of their block");
        (self.last_index, self.rows) = (index, self.rows + 1);
        let number = line_of(hash, self.piles.len() as u64) as usize;
        let pile = &mut self.piles[number];
        let entry = pile.room();

        let (height, height_bytes) = self.written_height;
        entry[..8].copy_from_slice(&hash.to_le_bytes());
        entry[SEGMENT_HEAD_BYTES..][..height.len()].copy_from_slice(&height);
        let mut at = SEGMENT_HEAD_BYTES + height_bytes.min(height.len());
        at += encode::u32(index, entry[at..].first_chunk_mut().expect("it has room")).len();
        let length = write(entry[at + 1..].first_chunk_mut().expect("it has room"));
        assert!(length <= MAX_VALUE_BYTES, "a row's value is limited");
        entry[at] = length as u8;
        if length >= 0x80 {
            // Its varint has a second byte, for the bit that now says so.
            entry.copy_within(at + 1..at + 1 + length, at + 2);
            at += 1;
            entry[at] = 1;
        }
        let end = at + 1 + length;
        let row_bytes = (end - SEGMENT_HEAD_BYTES) as u16;
        entry[8..SEGMENT_HEAD_BYTES].copy_from_slice(&row_bytes.to_le_bytes());
        prefetch_address(entry[end..].as_ptr().wrapping_add(64));
        pile.end += end;
    }
}

impl Pile {
    /// Room for the longest entry.
    #[inline(always)]
    fn room(&mut self) -> &mut [u8; ENTRY_BYTES] {
        if self.bytes.len() < self.end + ENTRY_BYTES {
            self.grow();
        }
        self.bytes[self.end..].first_chunk_mut().expect("it has just been made")
    }

    #[cold]
    fn grow(&mut self) {
        const STEP_BYTES: usize = 2048;
        let least = self.end + ENTRY_BYTES;
        self.bytes.resize((least + STEP_BYTES).min(self.bytes.capacity()).max(least), 0);
    }
}

/// Sorts piles by hash, and keeps the order within each group.
struct Sorter {
    piles: u64,
    unsorted: Vec<Place>,
    starts: Vec<u32>,
}

impl Sorter {
    fn new(piles: usize) -> Self {
        Self { piles: piles as u64, unsorted: Vec::new(), starts: Vec::new() }
    }

    /// Hashes are spread evenly, so dealing the rows out by their next bits leaves little to sort.
    fn sort(&mut self, pile: &Pile) -> Vec<Place> {
        let total = u32::try_from(pile.end).expect("a block's records are limited");
        let mut rest = &pile.bytes[..pile.end];
        self.unsorted.clear();
        while !rest.is_empty() {
            // Each length tells where the next segment is, so no miss would overlap another.
            prefetch_address(rest.as_ptr().wrapping_add(1024));
            let Segment { hash, rows } = Segment::take(&mut rest).expect("a pile has segments");
            let end = total - rest.len() as u32;
            self.unsorted.push((hash, end - rows.len() as u32, end));
        }

        let (piles, slots) = (self.piles, 2 * self.unsorted.len());
        let slot_of = |place: &Place| line_of(place.0.wrapping_mul(piles), slots as u64) as usize;
        self.starts.clear();
        self.starts.resize(slots, 0);
        self.unsorted.iter().for_each(|place| self.starts[slot_of(place)] += 1);
        self.starts.iter_mut().fold(0, |start, count| start + mem::replace(count, start));
        let mut sorted = vec![(0, 0, 0); self.unsorted.len()];
        for place in &self.unsorted {
            let start = &mut self.starts[slot_of(place)];
            sorted[*start as usize] = *place;
            *start += 1;
        }
        finish_sorting(&mut sorted);
        sorted
    }
}

/// Sorts places that are nearly in order. Signers choose keys, so it bears with any that are not.
fn finish_sorting(places: &mut [Place]) {
    let mut moves_left = 4 * places.len();
    for next in 1..places.len() {
        let mut at = next;
        while at > 0 && places[at - 1].0 > places[at].0 {
            if moves_left == 0 {
                return places.sort_by_key(|place| place.0);
            }
            places.swap(at - 1, at);
            (at, moves_left) = (at - 1, moves_left - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Row, RowId, merge::Leaves};
    use super::*;

    #[test]
    fn rows_are_sorted_by_hash_and_keep_their_order_within_a_group() {
        let crowded = |it| 1_000_000 - it;
        for (count, groups) in [(0, 1), (5, 3), (9000, 1), (9000, 40), (30_000, 20_000)] {
            for (hash, expected) in [(hash_of as fn(_) -> _, count), (hash_of, 0), (crowded, count)]
            {
                let height = u64::MAX >> (count % 64 + 1);
                let row = |nth: usize| {
                    let value = vec![nth as u8; nth % (MAX_VALUE_BYTES + 1)];
                    (hash(hash_of(nth as u64) % groups), (nth * nth) as u32, value)
                };
                let mut rows = Vec::from_iter((0..count).map(row));
                let mut batch = Batch::with_capacity(height, expected, 8);
                rows.iter().for_each(|it| batch.push_hashed(it.0, it.1, &it.2));
                let run = batch.into_run(Label::new("rows", b"", height..height + 1), 4096);

                let (mut leaves, mut found) = (Leaves::new(run.unwrap().into()), Vec::new());
                while let Some(hash) = leaves.advance().unwrap() {
                    for Row { id, value } in Row::take_all(leaves.rows()).unwrap() {
                        assert_eq!(id, RowId { height, ..id });
                        found.push((hash, id.index, value.to_vec()));
                    }
                }
                rows.sort_unstable();
                assert!(found == rows, "{count} rows of {groups} groups");
            }
        }
    }
}
