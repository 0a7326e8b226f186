//! An index in memory, for the simulator.

use std::collections::BTreeMap;
use std::ops::Bound::Included;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Direction, Index, Row, Rows, check_keys};
use crate::Result;

/// A simulated index. A clone is another handle to the same index; [`fork`](Self::fork) is a copy.
#[derive(Clone, Default)]
pub struct MemoryIndex(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    rows: Arc<BTreeMap<Vec<u8>, Vec<u8>>>,
    unsynced: Vec<Undo>,
}

/// The keys of a batch, with the values that they had before it.
type Undo = Vec<(Vec<u8>, Option<Vec<u8>>)>;

impl MemoryIndex {
    /// An empty index.
    pub fn new() -> Self {
        Self::default()
    }

    /// This index, as its users take it.
    pub fn shared(&self) -> Arc<dyn Index> {
        Arc::new(self.clone())
    }

    /// A separate index with this one's synced batches.
    pub fn fork(&self) -> Self {
        let mut state = self.0.lock().clone();
        state.keep_unsynced(0);
        Self(Arc::new(Mutex::new(state)))
    }

    /// The machine lost power: only the first so many of the unsynced batches survive.
    pub fn power_loss(&self, seed: u64) {
        let mut state = self.0.lock();
        let batches = ChaCha8Rng::seed_from_u64(seed).random_range(0..=state.unsynced.len());
        state.keep_unsynced(batches);
    }
}

impl State {
    fn keep_unsynced(&mut self, batches: usize) {
        for (key, before) in self.unsynced.drain(..).skip(batches).flatten().rev() {
            let rows = Arc::make_mut(&mut self.rows);
            match before {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
    }
}

impl Index for MemoryIndex {
    fn insert(&self, rows: Rows) -> Result<()> {
        check_keys(rows.iter().map(|(key, _)| key))?;
        let state = &mut *self.0.lock();
        let map = Arc::make_mut(&mut state.rows);
        let undo =
            rows.iter().map(|(key, value)| (key.into(), map.insert(key.into(), value.into())));
        state.unsynced.push(undo.collect());
        Ok(())
    }

    fn remove(&self, keys: &[Vec<u8>]) -> Result<()> {
        check_keys(keys.iter().map(Vec::as_slice))?;
        let state = &mut *self.0.lock();
        let map = Arc::make_mut(&mut state.rows);
        state.unsynced.push(keys.iter().map(|key| (key.clone(), map.remove(key))).collect());
        Ok(())
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        check_keys([key])?;
        Ok(self.0.lock().rows.get(key).cloned())
    }

    fn scan(
        &self,
        low: &[u8],
        high: &[u8],
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>> {
        check_keys([low, high])?;
        if low > high {
            return Ok(Vec::new());
        }
        let state = self.0.lock();
        let range = state.rows.range::<[u8], _>((Included(low), Included(high)));
        let rows = range.map(|(key, value)| (key.clone(), value.clone()));
        Ok(match direction {
            Direction::Ascending => rows.take(limit).collect(),
            Direction::Descending => rows.rev().take(limit).collect(),
        })
    }

    fn sync(&self) -> Result<()> {
        self.0.lock().unsynced.clear();
        Ok(())
    }

    fn clear(&self) -> Result<()> {
        *self.0.lock() = State::default();
        Ok(())
    }
}
