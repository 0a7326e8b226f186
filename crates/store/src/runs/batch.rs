//! The rows that one block gives.

use std::io;

use super::builder::Builder;
use super::filter::{Census, hash_of};
use super::page::Segment;
use super::run::{Label, Run};
use super::{MAX_VALUE_BYTES, Row, RowId};

/// The rows of one block, in one buffer so that a row costs no allocation.
pub struct Batch {
    pub(super) height: u64,
    bytes: Vec<u8>,
    /// The hash of each row's group, and where the row begins and ends.
    rows: Vec<(u64, u32, u32)>,
    last_index: u32,
    earliest: Option<u64>,
}

impl Batch {
    /// An empty batch for the block at `height`, which is 1 or more.
    pub fn new(height: u64) -> Self {
        assert!(height > 0, "there is no block 0");
        Self { height, bytes: Vec::new(), rows: Vec::new(), last_index: 0, earliest: None }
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

    pub(super) fn into_run(mut self, label: Label, page_bytes: usize) -> io::Result<Run> {
        self.rows
            .sort_unstable_by_key(|&(hash, start, _)| u128::from(hash) << 32 | u128::from(start));
        let mut census = Census::of(self.rows.iter().map(|&(hash, ..)| hash));
        census.earliest = self.earliest;
        let mut builder = Builder::new(label, page_bytes, census);
        for (hash, start, end) in self.rows {
            builder.push(Segment { hash, rows: &self.bytes[start as usize..end as usize] })?;
        }
        drop(self.bytes);
        builder.into_run()
    }
}
