//! Telling, without a search, that a run has no row of a group.
//!
//! The filter is a split-block Bloom filter: a group sets eight bits in one cache line. Which line is
//! a rising function of the group's hash, and runs are sorted by that hash. So a filter of any size is
//! written from front to back with one line in memory, and a probe reads one line or one page.

use borsh::{BorshDeserialize, BorshSerialize};
/// It gives no two groups the same hash.
pub(super) use kedge_locality::spread as hash_of;

pub(super) const LINE_BYTES: usize = 64;
/// That is 16 bits for each group, and about one false match in a thousand.
const GROUPS_PER_LINE: u64 = 32;
/// A count of groups that is estimated from so many is off by about 6%.
const SKETCH_HASHES: usize = 256;

/// Which of a filter's `lines` has the bits of `hash`.
#[inline(always)]
pub(super) fn line_of(hash: u64, lines: u64) -> u64 {
    ((u128::from(hash) * u128::from(lines)) >> 64) as u64
}

/// One cache line of a filter.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Line([u64; 8]);

impl Line {
    /// The bits that `hash` sets.
    #[inline(always)]
    pub(super) fn of(hash: u64) -> Self {
        let choices = hash_of(hash).to_le_bytes();
        Self(choices.map(|choice| 1 << (choice % 64)))
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, bits: &Self) {
        self.0.iter_mut().zip(bits.0).for_each(|(word, bit)| *word |= bit);
    }

    #[inline(always)]
    pub(super) fn contains(&self, bits: &Self) -> bool {
        self.0.iter().zip(&bits.0).fold(0, |lacking, (word, bit)| lacking | bit & !word) == 0
    }

    pub(super) fn read(bytes: &[u8; LINE_BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        Self(std::array::from_fn(|nth| u64::from_le_bytes(words[nth])))
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.0.map(u64::to_le_bytes).as_flattened());
    }
}

/// What is known of a run before it is written, and sizes its filter. It depends only on the rows, and not on the
/// runs that they came through.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Census {
    rows: u64,
    /// The lowest hashes, in order. The closer they lie, the more groups there are.
    lowest: Vec<u64>,
    /// The earliest time in any of its blocks.
    pub(super) earliest: Option<u64>,
}

impl Census {
    /// Of so many rows, whose hashes are yet to be [sampled](Self::sample).
    pub(super) fn of_rows(rows: usize) -> Self {
        Self { rows: rows as u64, ..Self::default() }
    }

    /// Whether higher hashes than those that it has sampled would still count.
    pub(super) fn wants_more(&self) -> bool {
        self.lowest.len() < SKETCH_HASHES
    }

    /// Takes in the next hashes, in order.
    pub(super) fn sample(&mut self, hashes: impl Iterator<Item = u64>) {
        for hash in hashes {
            if !self.wants_more() {
                break;
            }
            if self.lowest.last() != Some(&hash) {
                self.lowest.push(hash);
            }
        }
    }

    pub(super) fn join(mut self, other: &Self) -> Self {
        self.lowest.extend(&other.lowest);
        self.lowest.sort();
        let earliest = self.earliest.into_iter().chain(other.earliest).min();
        let rows = self.rows.saturating_add(other.rows);
        let mut joined = Self { rows, lowest: Vec::new(), earliest };
        joined.sample(self.lowest.into_iter());
        joined
    }

    pub(super) fn filter_lines(&self) -> u64 {
        let groups = match self.lowest.get(SKETCH_HASHES - 1) {
            Some(last) => u64::MAX / (last / SKETCH_HASHES as u64).max(1),
            None => self.lowest.len() as u64,
        };
        groups.min(self.rows).div_ceil(GROUPS_PER_LINE).max(1)
    }
}
