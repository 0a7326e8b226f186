//! An index on a disk that is slow, or has no room for it.

use kedge_ledger::testing::{Setup, shard, transfer};
use kedge_store::MemoryDisk;

use super::*;

const BLOCKS: u64 = 32;

/// So many blocks of one payment each.
fn chain(blocks: u64) -> (Kind, Vec<Record>) {
    let mut ledger = Setup::new(1, [1000; 2]).build();
    let kind = Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(0)) };
    let mut state = ledger.origin(shard(0));
    let records = Vec::from_iter((0..blocks).map(|nonce| {
        let payment = ledger.pay(transfer(0, nonce, 1, 1));
        let block = kedge_ledger::Block::clone(&ledger.block(&mut state, [payment]).block);
        let anchor = ledger.anchor_one(block.header).into();
        Record::Shard(AnchoredBlock { anchor, block: block.into() })
    }));
    (kind, records)
}

/// A round of `tend_index` stands for the syncs of one write, during which a new block arrives.
#[test]
fn old_blocks_are_indexed_though_new_ones_fill_the_buffer_during_every_write() {
    let (kind, records) = chain(2 * BLOCKS);
    let (old, new) = records.split_at(BLOCKS as usize);
    let open = |index_memtable_bytes| {
        let settings = Settings { index_memtable_bytes, ..Settings::tiny() };
        History::open(&kind, &MemoryDisk::new().shared(), &settings).unwrap()
    };
    let sample = open(1 << 20);
    sample.append(&new[0]).unwrap();
    let history = open(sample.index.as_ref().unwrap().buffered_bytes() / 2);

    old.iter().for_each(|it| history.put(it).unwrap());
    for record in new {
        history.append(record).unwrap();
        assert!(!history.index.as_ref().unwrap().has_room());
        history.tend_index(record.slot(), u64::MAX);
    }
    assert_eq!(history.last_unindexed(2 * BLOCKS), None);
}

#[test]
fn a_restart_on_a_short_disk_keeps_as_much_of_the_index_in_memory_as_there_was() {
    let (kind, records) = chain(BLOCKS);
    let smallest_that_will_do = (10..24).find_map(|bits| {
        let settings = Settings { index_memtable_bytes: 1 << bits, ..Settings::tiny() };
        let disk = MemoryDisk::new().shared();
        let history = History::open(&kind, &disk, &settings).unwrap();
        records.iter().for_each(|it| history.append(it).unwrap());
        history.sync().unwrap();
        history.last_unindexed(BLOCKS).is_none().then_some((disk, settings))
    });

    let (disk, settings) = smallest_that_will_do.unwrap();
    let history = History::open(&kind, &disk, &settings).unwrap();
    while history.index_more(BLOCKS) > 0 {}
    assert!(history.last_unindexed(BLOCKS).is_some(), "one buffer is enough");
    while history.tend_index(BLOCKS, 0) != (0, false) {}
    assert_eq!(history.last_unindexed(BLOCKS), None);
}
