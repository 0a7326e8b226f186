//! The archive's lane can build the index again between any two looks that a query takes at it.

use std::sync::{Arc, OnceLock, Weak};

use kedge_ledger::{
    State,
    testing::{Setup, account, shard},
};
use kedge_shard::View;
use kedge_store::{self as store, Archive, Direction, Index, MemoryDisk, MemoryIndex, Row, Rows};

use super::*;
use crate::{history::History, kind::Kind};

/// Once it is given the history, its next scan is the last before the skipped blocks are forgotten.
#[derive(Default)]
struct Fleeting(MemoryIndex, OnceLock<Weak<History>>);

impl Index for Fleeting {
    fn insert(&self, rows: Rows) -> store::Result<()> {
        self.0.insert(rows)
    }

    fn remove(&self, keys: &[Vec<u8>]) -> store::Result<()> {
        self.0.remove(keys)
    }

    fn get(&self, key: &[u8]) -> store::Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn scan(
        &self,
        low: &[u8],
        high: &[u8],
        way: Direction,
        most: usize,
    ) -> store::Result<Vec<Row>> {
        if let Some(history) = self.1.get().and_then(Weak::upgrade) {
            *history.holes.lock() = Default::default();
        }
        self.0.scan(low, high, way, most)
    }

    fn sync(&self) -> store::Result<()> {
        self.0.sync()
    }

    fn clear(&self) -> store::Result<()> {
        self.0.clear()
    }
}

/// Otherwise a statement of this stay would begin with the lines of an earlier one.
#[test]
fn a_stay_whose_start_is_lost_does_not_begin_at_genesis_because_the_index_is_built_again() {
    let genesis = Arc::new(Setup::new(1, [100]).build().genesis.clone());
    let kind = Kind { genesis: genesis.clone(), shard: Some(shard(0)) };
    let archive = Archive::open(MemoryDisk::new().shared(), &Default::default()).unwrap();
    let index = Arc::new(Fleeting::default());
    let history = Arc::new(History::open(&kind, archive, index.clone()).unwrap());
    history.pass_over(1..=2, true);
    assert_eq!(history.index_more(2).unwrap(), 2);

    let (bucket, mut map) = (account(0).bucket(), genesis.map());
    Arc::make_mut(&mut map.0)[bucket.index()].epoch = Epoch(2);
    let view = View {
        archived: Height(2),
        blocks: Vec::new(),
        snapshot: State::empty(shard(0), map.clone()).sealed().clone(),
        open_records: Vec::new(),
        open_stamps: Vec::new(),
        open_salted: Default::default(),
        open_batches: Default::default(),
        open_map: map,
        adopted: Vec::new(),
    };
    index.1.set(Arc::downgrade(&history)).unwrap();
    let stay = Past::new(&history, &view).stay(bucket, Epoch(2)).unwrap();
    assert_eq!((stay.start, stay.is_start_lost), (Height(2), true));
}
