//! A lookup that overlooks a used key pays twice.

use std::sync::Arc;

use kedge_ledger::{
    Block, CallKind, Clause, Digest, Key, Loss, Outcome, Place, Record, Requested,
    testing::{Setup, account, shard, transfer},
};
use kedge_shard::AnchoredBlock;
use kedge_store::{
    Disk, MemoryDisk, Settings,
    objects::{MemoryObjects, Weather},
};

use super::*;
use crate::{
    Storage,
    kind::{self, Kind},
};

const BLOCKS: u64 = 37;
const ALL: RangeInclusive<Height> = Height(1)..=Height(BLOCKS);

fn key(scope: u64, number: u64) -> ScopedKey {
    ScopedKey { scope: account(scope), key: Key::of(&number.to_le_bytes()) }
}

/// Each block pays once from account 0, with its height as the key. The last uses key 1 again.
fn keyed(settings: &Settings) -> (Kind, MemoryDisk, History) {
    keyed_at(settings, Timestamp)
}

fn keyed_at(settings: &Settings, time_of: fn(u64) -> Timestamp) -> (Kind, MemoryDisk, History) {
    let (mut ledger, disk) = (Setup::new(1, [1000; 2]).build(), MemoryDisk::new());
    let kind = Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(0)) };
    let history = History::open(&kind, &disk.shared(), settings).unwrap();
    let mut state = ledger.origin(shard(0));
    for nonce in 0..BLOCKS {
        let payment = ledger.pay(transfer(0, nonce, 1, 1));
        let mut block = Block::clone(&ledger.block(&mut state, [payment]).block);
        block.stamps.iter_mut().for_each(|stamp| stamp.time = time_of(nonce + 1));
        block.records.push(Record::Requested(Requested {
            id: key(0, nonce % (BLOCKS - 1) + 1),
            second_key: None,
            digest: digest_at(nonce),
            outcome: Outcome::Done { records: 1 },
        }));
        let anchor = ledger.anchor_one(block.header).into();
        history
            .append(&kind::Record::Shard(AnchoredBlock { anchor, block: block.into() }))
            .unwrap();
        while history.maintain_index(u64::MAX) {}
    }
    history.sync().unwrap();
    (kind, disk, history)
}

/// Rows of both forms lie side by side.
fn digest_at(nonce: u64) -> Digest {
    match nonce % 2 {
        0 => Digest::of(&nonce.to_le_bytes()),
        _ => Digest::of_call(CallKind::Payment, &nonce.to_le_bytes()),
    }
}

fn assert_finds_all(history: &History) {
    let keys = Vec::from_iter((1..BLOCKS).flat_map(|it| [key(0, it), key(1, it)]));
    let found = history.find_keys(&keys, ALL).unwrap();
    for (number, pair) in (1..).zip(found.chunks(2)) {
        let height = if number == 1 { BLOCKS } else { number };
        let used = pair[0].expect("the key is used");
        assert_eq!(used.place, Place { height: Height(height), index: 1 });
        assert_eq!(used.digest, digest_at(height - 1));
        assert_eq!(used.first.unwrap().nonce.0, height - 1);
        assert_eq!(pair[1], None, "another scope has not used it");
    }
}

#[test]
fn a_key_gives_its_newest_use_with_no_block_read_whatever_the_memory_for_filters() {
    for index_key_cache_bytes in [0, 1 << 20] {
        let (_, _, history) = keyed(&Settings { index_key_cache_bytes, ..Settings::tiny() });
        assert_finds_all(&history);
        assert_eq!(history.find_keys(&[key(0, 5)], Height(6)..=Height(BLOCKS)), Ok(vec![None]));
        assert_eq!(history.blocks_read(), 0);
    }
}

#[test]
fn whichever_file_of_keys_is_lost_or_damaged_lookups_are_refused_until_it_is_built_again() {
    let (kind, disk, _) = keyed(&Settings::tiny());
    let files = disk.list().unwrap().into_iter().filter(|it| it.starts_with("index-keys"));
    let cases = Vec::from_iter(files.flat_map(|it| [(it.clone(), true), (it, false)]));
    assert!(cases.len() >= 6);
    for (name, is_lost) in cases {
        let disk = disk.fork();
        if is_lost {
            disk.remove(&name).unwrap();
        } else {
            // That is in the filter.
            disk.flip_bit_at(&name, 8 * 40);
        }
        let history = History::open(&kind, &disk.shared(), &Settings::tiny()).unwrap();
        let unused = history.find_keys(&[key(0, 99)], Height(1)..=Height(BLOCKS - 1));
        assert_eq!(unused, Err(Refusal::HistoryIncomplete), "{name}");
        while history.index_more(BLOCKS) > 0 {}
        assert_finds_all(&history);
    }
}

#[test]
fn blocks_are_archived_while_the_index_cannot_write_and_are_indexed_afterwards() {
    let settings = Settings { index_memtable_bytes: 8192, ..Settings::tiny() };
    let (kind, _, source) = keyed(&settings);
    let history = History::open(&kind, &MemoryDisk::new().shared(), &settings).unwrap();
    for height in 1..=BLOCKS {
        history.append(&kind::Record::Shard(source.block(Height(height)).unwrap())).unwrap();
        assert!(!history.maintain_index(0));
    }
    assert_eq!(history.gap_from(1, BLOCKS), None);
    assert_eq!(history.find_keys(&[key(0, 30)], ALL), Err(Refusal::HistoryIncomplete));
    while history.maintain_index(u64::MAX) || history.index_more(BLOCKS) > 0 {}
    assert_finds_all(&history);
}

#[test]
fn keys_in_the_object_store_are_found_there_or_refused_and_never_called_unused() {
    let ((kind, disk, _), objects) = (keyed(&Settings::tiny()), MemoryObjects::default());
    let storage = Storage { disk: disk.shared(), objects: Some(objects.shared()) };
    let open = || History::open_with(&kind, &storage, &Settings::tiny()).unwrap();
    let history = open();
    history.evict(32).unwrap();
    while let Some(run) = history.copy_a_run(32, 0.0).unwrap() {
        history.rely_on(vec![run], 32).unwrap();
    }
    while history.maintain_index(u64::MAX) {}
    assert!(!disk.list().unwrap().iter().any(|name| name.contains("-000000000017-")));
    let ledger = kind.genesis.id().to_string();
    assert!(objects.with(|all| all.keys().all(|name| name.starts_with(&ledger))));

    let (history, calls) = (open(), objects.calls());
    while history.index_more(BLOCKS) > 0 {}
    assert_eq!(history.find_keys(&[key(0, 5)], ALL), Err(Refusal::HistoryIncomplete));
    assert_eq!(history.find_keys(&[key(0, 5)], Height(33)..=Height(BLOCKS)), Ok(vec![None]));
    assert_eq!(objects.calls(), calls, "neither a start nor a payment's lookup calls the store");
    assert!(history.has_stored_keys_from(32) && !history.has_stored_keys_from(33));

    let deep = history.reaching_store();
    for weather in [Weather::Down, Weather::Empty, Weather::Garbling] {
        objects.set_weather(weather);
        for key in [key(0, 5), key(1, 5)] {
            assert_eq!(deep.find_keys(&[key], ALL), Err(Refusal::HistoryIncomplete), "{weather:?}");
        }
        objects.set_weather(Weather::Fair);
        assert_finds_all(&deep);
    }
}

#[test]
fn keys_come_back_from_the_object_store_for_a_longer_window_and_stay_until_it_has_passed() {
    let ((kind, disk, _), objects) = (keyed(&Settings::tiny()), MemoryObjects::default());
    let storage = Storage { disk: disk.shared(), objects: Some(objects.shared()) };
    let open = || History::open_with(&kind, &storage, &Settings::tiny()).unwrap();
    let history = open();
    history.evict(32).unwrap();
    while let Some(run) = history.copy_a_run(32, 0.0).unwrap() {
        history.rely_on(vec![run], 32).unwrap();
    }
    assert_eq!(history.take_back_keys(33..=BLOCKS, u64::MAX), Ok(false));
    assert_eq!(history.take_back_keys(1..=BLOCKS, 1), Ok(false), "the disk has no room");
    for weather in [Weather::Down, Weather::Empty, Weather::Garbling] {
        objects.set_weather(weather);
        assert!(history.take_back_keys(1..=BLOCKS, u64::MAX).is_err(), "{weather:?}");
        assert_eq!(history.find_keys(&[key(0, 5)], ALL), Err(Refusal::HistoryIncomplete));
        objects.set_weather(Weather::Fair);
        history.recheck_stored();
    }
    while history.take_back_keys(1..=BLOCKS, u64::MAX).unwrap() {}
    while history.maintain_index(u64::MAX) {}
    assert_eq!(history.damage_found(), 0);

    objects.set_weather(Weather::Down);
    let history = open();
    history.rely_on(Vec::new(), 0).unwrap();
    while history.index_more(BLOCKS) > 0 {}
    assert_finds_all(&history);
    history.rely_on(Vec::new(), 32).unwrap();
    assert!(history.absent_key_runs(1..=BLOCKS) > 0);
}

#[test]
fn one_wrong_time_neither_ends_the_window_for_earlier_blocks_nor_holds_it_open() {
    let time_of = |height| match height {
        3 => Timestamp(u64::MAX),
        30 => Timestamp(0),
        _ => Timestamp(height),
    };
    let (_, _, history) = keyed_at(&Settings::tiny(), time_of);
    let lapsed = |after, start| {
        history.last_lapsed(Height(after)..=Height(BLOCKS), Timestamp(start)..=Timestamp(99))
    };
    assert_eq!([lapsed(0, 10), lapsed(8, 20), lapsed(18, 35)], [8, 18, 33].map(Height));
}

#[test]
fn a_search_for_keys_goes_on_after_a_block_whose_loss_is_signed() {
    let (kind, _, source) = keyed(&Settings::tiny());
    let history = History::open(&kind, &MemoryDisk::new().shared(), &Settings::tiny()).unwrap();
    for height in (1..=BLOCKS).filter(|&it| it != 9) {
        history.append(&kind::Record::Shard(source.block(Height(height)).unwrap())).unwrap();
    }
    while history.maintain_index(u64::MAX) || history.index_more(BLOCKS) > 0 {}
    let search = || history.read_kept(&ALL, |blocks| history.find_keys(&[key(0, 99)], blocks));
    history.note_lost(9..=9);
    assert_eq!(search(), Err(Refusal::HistoryIncomplete));

    let mut ledger = Setup::new(1, [1000; 2]).build();
    ledger.amend(Clause::Loss(Loss { shard: kind.shard, first: 9, last: 9 }));
    history.accept_losses(&ledger.roster().roster);
    assert_eq!(search(), Ok((Some(vec![None]), Height(10))));
}
