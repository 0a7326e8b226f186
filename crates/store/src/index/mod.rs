//! An ordered map of bytes, for history that can be built again from the archive.
//!
//! Rows are inserted in batches. After a crash or damage, an index holds its first so many batches,
//! each of them whole, and perhaps none. It never lacks a batch in the middle. So a caller that
//! writes how far it has got into every batch can read that row back and carry on from there.
//! A crash loses no batch from before a [`sync`](Index::sync); damage may.

mod fjall;
#[cfg(any(test, feature = "simulation"))]
mod memory;
#[cfg(test)]
mod tests;

pub use self::fjall::FjallIndex;
#[cfg(any(test, feature = "simulation"))]
pub use self::memory::MemoryIndex;
use crate::{Result, StoreError};

/// The longest key. A call with a longer one is refused.
pub const MAX_KEY_BYTES: usize = 255;

const HIGHEST_KEY: [u8; MAX_KEY_BYTES] = [u8::MAX; MAX_KEY_BYTES];

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// The order of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Lowest key first.
    Ascending,
    /// Highest key first.
    Descending,
}

/// An ordered map of bytes. After [`StoreError::Damaged`], [`clear`](Index::clear) it.
pub trait Index: Send + Sync {
    /// Inserts all the rows or none. Of two rows with one key, the later wins.
    fn insert(&self, rows: Rows) -> Result<()>;

    /// Removes the rows with these keys, as one batch.
    fn remove(&self, keys: &[Vec<u8>]) -> Result<()>;

    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;

    /// Up to `limit` rows with keys from `low` to `high`, both included.
    fn scan(&self, low: &[u8], high: &[u8], direction: Direction, limit: usize)
    -> Result<Vec<Row>>;

    /// Makes every batch so far durable.
    fn sync(&self) -> Result<()>;

    /// Durably removes every row. It works on a damaged index too. If it fails, the index is damaged.
    fn clear(&self) -> Result<()>;

    /// The row with the lowest key that is not below `key`.
    fn first_at_or_after(&self, key: &[u8]) -> Result<Option<Row>> {
        Ok(self.scan(key, &HIGHEST_KEY, Direction::Ascending, 1)?.pop())
    }

    /// The row with the highest key that is not above `key`.
    fn last_at_or_before(&self, key: &[u8]) -> Result<Option<Row>> {
        Ok(self.scan(&[], key, Direction::Descending, 1)?.pop())
    }
}

/// A batch of rows, in one buffer so that a row costs no allocation.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    bytes: Vec<u8>,
    /// Where each row starts, where its key ends, and where its value ends.
    bounds: Vec<[usize; 3]>,
}

impl Rows {
    /// An empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a row.
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.bounds.push([start, start + key.len(), self.bytes.len()]);
    }

    /// How many rows were added.
    pub fn len(&self) -> usize {
        self.bounds.len()
    }

    /// Whether no row was added.
    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty()
    }

    /// The keys and values, in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let bytes = &self.bytes;
        self.bounds.iter().map(|&[start, middle, end]| (&bytes[start..middle], &bytes[middle..end]))
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(K, V)> for Rows {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(pairs: I) -> Self {
        let mut rows = Self::new();
        pairs.into_iter().for_each(|(key, value)| rows.push(key.as_ref(), value.as_ref()));
        rows
    }
}

fn check_keys<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Result<()> {
    if keys.into_iter().any(|key| key.len() > MAX_KEY_BYTES) {
        return Err(StoreError::Refused { what: "an index key that is too long" });
    }
    Ok(())
}
