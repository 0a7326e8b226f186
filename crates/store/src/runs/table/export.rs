//! Copying blocks' rows from one table to another, for when the blocks themselves are lost.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use super::Table;
use crate::Result;
use crate::runs::merge::Leaves;
use crate::runs::{Batch, MAX_VALUE_BYTES, Row};

/// A row's place in its block, the hash of its group, and its value.
type Exported = (u32, u64, Vec<u8>);
/// What that takes besides the value.
const ROW_BYTES: usize = 16;

impl Table {
    /// The rows of each of `heights`, up to the first gap, and within `most_bytes` unless the first
    /// alone has more. A block's bytes are the same in any table. It reads whole runs.
    pub fn export(&self, heights: RangeInclusive<u64>, most_bytes: usize) -> Result<Vec<Vec<u8>>> {
        let (catalog, first) = (self.catalog(), *heights.start());
        let mut end = catalog.covered.first_absent_from(first).min(heights.end().saturating_add(1));
        if end <= first {
            return Ok(Vec::new());
        }
        let (mut blocks, mut size_bytes) = (BTreeMap::<u64, Vec<Exported>>::new(), 0);
        for entry in catalog.overlapping(&(first..end)) {
            let mut leaves = Leaves::new(entry.run.clone());
            let mut scan = || -> io::Result<()> {
                while entry.heights().start < end
                    && let Some(hash) = leaves.advance()?
                {
                    for Row { id, value } in Row::take_all(leaves.rows())? {
                        if (first..end).contains(&id.height) {
                            blocks.entry(id.height).or_default().push((
                                id.index,
                                hash,
                                value.to_vec(),
                            ));
                            size_bytes += ROW_BYTES + value.len();
                        }
                    }
                    while size_bytes > most_bytes && end > first + 1 {
                        end -= 1;
                        let dropped = blocks.remove(&end).unwrap_or_default();
                        size_bytes -=
                            dropped.iter().map(|it| ROW_BYTES + it.2.len()).sum::<usize>();
                    }
                }
                Ok(())
            };
            scan().map_err(|error| self.handle_read_error(&entry.run, error))?;
        }
        let encode = |height| {
            let mut rows = blocks.remove(&height).unwrap_or_default();
            rows.sort_by_key(|&(index, hash, _)| (index, hash));
            borsh::to_vec(&rows).expect("it is in memory")
        };
        Ok((first..end).map(encode).collect())
    }

    /// Adds a block's rows as another table has [exported](Self::export) them, unless they are malformed.
    pub fn import(&self, height: u64, bytes: &[u8]) {
        let Ok(rows) = borsh::from_slice::<Vec<Exported>>(bytes) else { return };
        if rows.is_sorted_by_key(|it| it.0) && rows.iter().all(|it| it.2.len() <= MAX_VALUE_BYTES) {
            let mut batch = Batch::new(height);
            rows.iter().for_each(|(index, hash, value)| batch.push_hashed(*hash, *index, value));
            self.add(batch);
        }
    }
}
