use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use proptest::prelude::*;

use super::*;
use crate::Settings;

const WATERMARK: &[u8] = b"watermark";
const ROWS_IN_A_BATCH: u64 = 20;

fn settings() -> Settings {
    Settings { index_memtable_bytes: 16 << 10, ..Settings::default() }
}

/// The batch numbered `number`, from 1.
fn batch(number: u64) -> Rows {
    let row = |row: u64| ([row, number].map(u64::to_be_bytes).concat(), number.to_be_bytes());
    let mut rows: Rows = (0..ROWS_IN_A_BATCH).map(row).collect();
    rows.push(WATERMARK, &number.to_be_bytes());
    rows
}

fn everything(index: &dyn Index) -> Result<Vec<Row>> {
    index.scan(&[], &HIGHEST_KEY, Direction::Ascending, usize::MAX)
}

/// The watermark, once it is checked that the index holds exactly the batches up to it.
fn whole_batches(index: &dyn Index) -> Result<u64> {
    let watermark = index.get(WATERMARK)?;
    let watermark = watermark.map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().unwrap()));
    let expected = MemoryIndex::new();
    (1..=watermark).try_for_each(|number| expected.insert(batch(number)))?;
    assert!(everything(index)? == everything(&expected)?, "wrong rows at watermark {watermark}");
    Ok(watermark)
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn rows_outlive_a_restart_until_they_are_cleared() {
    let folder = tempfile::tempdir().unwrap();
    let open = || FjallIndex::open(folder.path().join("index"), &settings());
    let index = open().unwrap();
    (1..=100).for_each(|number| index.insert(batch(number)).unwrap());
    index.sync().unwrap();
    assert!(matches!(open(), Err(StoreError::InUse { .. })));
    drop(index);

    let index = open().unwrap();
    assert_eq!((index.wiped(), whole_batches(&index).unwrap()), (None, 100));
    index.clear().unwrap();
    index.insert(batch(1)).unwrap();
    drop(index);
    assert_eq!(whole_batches(&open().unwrap()).unwrap(), 1);
}

#[test]
fn an_index_older_than_its_ring_opens_unharmed() {
    let folder = tempfile::tempdir().unwrap();
    let open = || FjallIndex::open(folder.path().join("index"), &Settings::default()).unwrap();
    let index = open();
    for number in 0..70_000u64 {
        index.insert(Rows::from_iter([(WATERMARK, number.to_be_bytes())])).unwrap();
    }
    drop(index);
    assert_eq!(open().get(WATERMARK).unwrap().unwrap(), 69_999u64.to_be_bytes());
}

/// Opens a copy of the index at `original` after `harm` has changed one of its files.
fn open_harmed(original: &Path, file: &Path, harm: impl FnOnce(&mut Vec<u8>)) -> Option<u64> {
    let folder = tempfile::tempdir().unwrap();
    let moved =
        |path: &Path| folder.path().join("index").join(path.strip_prefix(original).unwrap());
    for path in files_under(original) {
        fs::create_dir_all(moved(&path).parent().unwrap()).unwrap();
        fs::copy(&path, moved(&path)).unwrap();
    }
    fs::create_dir_all(moved(&original.join("tree/keyspaces/1/tables"))).unwrap();
    let mut bytes = fs::read(file).unwrap();
    harm(&mut bytes);
    fs::write(moved(file), bytes).unwrap();

    let index = FjallIndex::open(moved(original), &settings()).unwrap();
    match whole_batches(&index) {
        Ok(batches) => index.wiped().is_none().then_some(batches),
        Err(StoreError::Damaged { .. }) => {
            index.clear().unwrap();
            assert_eq!(whole_batches(&index).unwrap(), 0);
            None
        }
        Err(error) => panic!("{error}"),
    }
}

/// An index with a table for every 15 batches, and the rest in its journal alone. It is opened
/// twice, which cuts the journal to what it holds.
fn closed_index(path: &Path, batches: u64) {
    let index = FjallIndex::open(path, &Settings::default()).unwrap();
    for number in 1..=batches {
        index.insert(batch(number)).unwrap();
        if number % 15 == 0 {
            index.flush().unwrap();
        }
    }
    drop(index);
    FjallIndex::open(path, &settings()).unwrap();
}

#[test]
fn damage_to_any_file_leaves_the_first_batches_or_is_found_out() {
    let folder = tempfile::tempdir().unwrap();
    closed_index(folder.path(), 40);
    let mut outcomes = BTreeSet::new();
    for file in files_under(folder.path()) {
        let size = fs::metadata(&file).unwrap().len() as usize;
        for offset in (0..size).step_by(size / 12 + 1) {
            let flip = |bytes: &mut Vec<u8>| bytes[offset] ^= 1 << (offset % 8);
            outcomes.insert(open_harmed(folder.path(), &file, flip));
        }
        outcomes.insert(open_harmed(folder.path(), &file, |bytes| bytes.truncate(size / 2)));
    }
    assert!(outcomes.contains(&None) && outcomes.contains(&Some(40)));
}

#[test]
fn a_flipped_bit_in_a_list_of_tables_wipes_the_index() {
    let folder = tempfile::tempdir().unwrap();
    closed_index(folder.path(), 40);
    let keyspace = folder.path().join("tree/keyspaces/1");
    let number = fs::read(keyspace.join("current")).unwrap()[0];
    let manifest = keyspace.join(format!("v{number}"));
    for offset in 0..40 {
        assert_eq!(open_harmed(folder.path(), &manifest, |bytes| bytes[offset] ^= 1), None);
    }
}

#[test]
fn a_batch_that_the_journal_silently_drops_from_the_middle_is_missed() {
    let folder = tempfile::tempdir().unwrap();
    closed_index(folder.path(), 3);
    let journal = folder.path().join("tree/0.jnl");
    let batch_bytes = fs::metadata(&journal).unwrap().len() as usize / 3;
    let without = |number: usize| {
        let cut = (number - 1) * batch_bytes..number * batch_bytes;
        open_harmed(folder.path(), &journal, |bytes| drop(bytes.drain(cut)))
    };
    assert_eq!([1, 2, 3].map(without), [None, None, Some(2)]);
}

#[test]
fn a_simulated_power_loss_keeps_the_synced_batches_and_the_first_of_the_rest() {
    let survivors = |seed| {
        let index = MemoryIndex::new();
        (1..=2).for_each(|number| index.insert(batch(number)).unwrap());
        index.sync().unwrap();
        (3..=5).for_each(|number| index.insert(batch(number)).unwrap());
        assert_eq!(whole_batches(&index.fork()).unwrap(), 2);
        index.power_loss(seed);
        whole_batches(&index).unwrap()
    };
    assert_eq!((0..50).map(survivors).collect::<BTreeSet<_>>(), (2..=5).collect());
}

fn key() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![0..3u8, Just(255)], 0..3)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn the_simulated_index_answers_as_the_real_one(
        batches in prop::collection::vec(prop::collection::vec((key(), key()), 0..8), 0..5),
        questions in prop::collection::vec((key(), key(), 0..6usize), 30),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let real = FjallIndex::open(&folder, &settings()).unwrap();
        let answers = |index: &dyn Index| -> Result<Vec<_>> {
            batches.iter().try_for_each(|rows| index.insert(rows.iter().cloned().collect()))?;
            assert!(matches!(index.get(&[0; MAX_KEY_BYTES + 1]), Err(StoreError::Refused { .. })));
            let answer = |(low, high, limit): &(Vec<u8>, Vec<u8>, usize)| Ok((
                index.get(low)?,
                index.first_at_or_after(low)?,
                index.last_at_or_before(low)?,
                index.scan(low, high, Direction::Ascending, *limit)?,
                index.scan(low, high, Direction::Descending, *limit)?,
            ));
            questions.iter().map(answer).collect()
        };
        prop_assert_eq!(answers(&real).unwrap(), answers(&MemoryIndex::new()).unwrap());
    }
}

#[test]
fn removed_rows_stay_removed_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let open = || FjallIndex::open(folder.path().join("index"), &settings()).unwrap();
    let index = open();
    (1..=2).for_each(|number| index.insert(batch(number)).unwrap());
    index.flush().unwrap();
    index.remove(&Vec::from_iter(batch(2).iter().map(|(key, _)| key.to_vec()))).unwrap();
    index.insert(batch(1)).unwrap();
    index.sync().unwrap();
    drop(index);
    assert_eq!(whole_batches(&open()).unwrap(), 1);
}

#[test]
fn a_panic_condemns_the_index_only_if_it_is_on_the_thread_that_compacts() {
    for (thread, batches) in [("core", 1), ("fjall:worker", 0)] {
        let folder = tempfile::tempdir().unwrap();
        closed_index(folder.path(), 1);
        let path = folder.path().to_owned();
        let hook = move || FjallIndex::handle_panic(&path);
        let hook = std::thread::Builder::new().name(thread.into()).spawn(hook).unwrap();
        assert!(!hook.join().unwrap(), "nothing would catch it");
        let index = FjallIndex::open(&folder, &settings()).unwrap();
        assert_eq!(whole_batches(&index).unwrap(), batches);
    }
}

#[test]
fn an_index_that_failed_to_clear_counts_as_damaged_until_it_is_cleared() {
    let folder = tempfile::tempdir().unwrap();
    let index = FjallIndex::open(folder.path(), &settings()).unwrap();
    let rows = || Rows::from_iter([(b"key", b"value")]);
    index.insert(rows()).unwrap();
    let obstacle = folder.path().join("tree.wiped");
    fs::write(&obstacle, []).unwrap();
    index.clear().unwrap_err();
    for result in [index.sync(), index.insert(rows()), index.get(b"key").map(drop)] {
        assert!(matches!(result, Err(StoreError::Damaged { .. })), "{result:?}");
    }
    fs::remove_file(obstacle).unwrap();
    index.clear().unwrap();
    assert_eq!(index.get(b"key").unwrap(), None);
}

#[test]
fn a_folder_that_the_device_fails_to_list_counts_as_damage_and_a_forbidden_one_does_not() {
    use rustix::io::Errno;
    let folder = tempfile::tempdir().unwrap();
    let index = FjallIndex::open(folder.path(), &settings()).unwrap();
    index.insert(Rows::from_iter([(b"key", b"value")])).unwrap();
    let failed = index.clear_with(|_| Err(Errno::IO.into()));
    assert!(matches!(failed, Err(StoreError::Damaged { .. })), "{failed:?}");
    let forbidden = index.clear_with(|_| Err(Errno::ACCESS.into()));
    assert!(matches!(forbidden, Err(StoreError::Io { .. })), "{forbidden:?}");
    index.clear().unwrap();
    assert_eq!(index.get(b"key").unwrap(), None);
}
